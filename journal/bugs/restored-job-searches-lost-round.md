# A job that outlived a restore gained nothing more

**Found by** a tester of the late changes. The nodes were copied across a round's end, and restored with 45 s of the job left. The best stayed as it was to the end.

**Cause.** Only readers passed over a round that has no proof. Workers and coordinators follow the highest number.

**Fix.** Each node that coordinates a circuit looks once for all that its current round needs (`job/src/regions/mend.rs`). If some of that is known to be gone, it cuts the circuit anew from the last
round that has a proof, or from the circuit's own group, under a higher number. Workers follow that like any round.

**Cost.** Five nodes ask each group of the circuit once in each round, and again at growing intervals while one does not answer. Search goes on about 3 s after the groups have caught up.

**Test.** `a_node_cuts_a_circuit_anew_whose_round_has_no_proof` (job).
