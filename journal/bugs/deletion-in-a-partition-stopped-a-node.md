# A deletion during a partition stopped a sound node

**Found by** the tester who checks the clients' record, a model.

**How it showed.** Four nodes reached only the fifth. A job was deleted, and one of the four restarted. The fifth exited with "it has missed a restore", though there was none.

**Cause.** A running node testified only to the tombstones that it knew to be saved. Only the fifth knew, so all others seemed to lack it.

**Fix.** A node testifies to all that it holds, as it does at its start. It still doubts only its saved tombstones, since another may be on its way.

**Cost.** None.

**Test.** `a_deletion_that_only_one_node_knows_to_be_saved_does_not_stop_that_node`
