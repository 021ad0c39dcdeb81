# Workers that were cut off looked like a lack of time

**Found by** a tester who checked a record of requests. The client reached every node, but the workers reached no storing node. Nothing was searched in 20 s, and `optimize` exited with 0 and `fault: null`.

**Cause.** The client only asked whether a node that answers has threads, and looked around in mid-job only if no circuit at all had gained.

**Fix.** Each node also says which nodes it cannot reach. It is a fault if every node that searches lacks most of the circuit's replicas or the catalogue's, or a running first steward.
The client asks after a third and two thirds of the time while any circuit has had no search, and a fault in any of those surveys counts.

**Cost.** Up to two more requests to each node, twice in a job. If only some workers are cut off and the others lack the time, it is still a warning.

**Test.** `workers_that_cannot_reach_the_store_are_a_fault` and `workers_that_are_all_cut_off_are_a_fault_and_a_dead_minority_is_none`.
