# A circuit with no client was never moved if its three watchers were dead

**Found by** a tester of jobs. The client was killed, and three neighbouring nodes that held three replicas. The circuit had not moved after 83 s.

**Cause.** Only the first replica's node and the next two searching nodes by name watched it, dead or alive.

**Fix.** Every replica's node watches too, whether it searches or not. A move needs one of them anyway. A watcher waits only for those before it that answer.

**Cost.** Up to seven nodes call the roll of each orphan, instead of three.

**Test.** `every_replica_watches_its_circuit_whichever_nodes_search`.
