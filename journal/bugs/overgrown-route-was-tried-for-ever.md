# A route that outgrew its node was tried for ever

**Found by** `a_route_that_outgrows_its_node_fails_alone_and_the_node_stays_up`, which no longer ended. No release had it.

**Symptom.** The node routed the circuit again and again on one core until the deadline. `jobs` showed it as waiting, with no cause.

**Cause.** A lack of memory had become the cluster's trouble, which fails no circuit. But control cannot foresee the size of a route, so it gave the circuit back to the same node.

**Fix.** That part of the change was taken back. Such a route fails its circuit, unless it has fitted before or the node is crowded.

**Later.** It [now waits](route-failed-on-a-half-empty-node.md) for a node with more to spare.
