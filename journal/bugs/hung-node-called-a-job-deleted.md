# A node that hung through a restore called a live job deleted

**Found by** the tester of the operator's tools, a model.

**How it showed.** A job was deleted by mistake and the cluster restored, while one node outside the catalogue was paused. Once it resumed, 2 of 8 saves got the final outcome `deleted`.

**Cause.** A running node never takes a deletion back, and a client took one replica's word as final.

**Fix.** A client believes that word only once the catalogue bears it out. Otherwise the replica counts as stopped, the next one is asked, and the error says why. Nodes have since [learnt to take it back](lost-deletion-was-kept.md).
This is done where a node's answer is decoded, so it holds for every request, and for workers too.

**A wrong first version** believed the node if the catalogue was out of reach. But that is just how a cluster looks while it starts from its copies.

**Cost.** A process that has not seen the tombstone reads the catalogue first. If no replica of the catalogue answers, a save to a deleted job is `unknown`.

**Test.** `a_node_that_has_hung_through_a_whole_restore_calls_no_live_job_deleted`
