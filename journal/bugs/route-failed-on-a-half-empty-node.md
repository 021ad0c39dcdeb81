# Routes that fit an idle node failed for good on a half-empty one

**Found by** a tester, a model, with no fault. Of 15 equal files with `--layout free` on five small nodes, about half were final, and the others failed with "it would not fit in memory".

**Cause.** A route that outgrew its node was given back only if under half of that node was free. Otherwise the node was taken for idle, and the circuit for too large.

**Fix.** No lack of memory fails a circuit. It [waits](../admission.md#routes) until some node has more to spare, or a larger one joins.

**Cost.** A route that fits no node holds `optimize` until its `--time`, where it failed at once. The cause is printed at once.

**Test.** `a_route_that_outgrows_its_node_waits_alone_for_a_larger_one`.
