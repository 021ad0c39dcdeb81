# A restart right after a deletion kept the job's library for good

**Found by** a reading of the [fix that prunes only on evidence](library-pruned-on-a-guess.md).

**How it showed.** A node that stopped between removing a job's folders and its next scrub never removed that job's library.

**Cause.** Only memory knew that a deleted group had used it.

**Fix.** Before a group's folder goes, an empty file `HASH.released` is put beside each blob that it used. Pruning takes those as evidence too, and removes them.

The opposite mistake was there as well. A circuit whose log was away had asked for no library, so deleting another job could remove the one that they shared. Pruning now waits while a circuit from before the start has no input.

**Cost.** Until such a circuit is back or deleted, no library is removed. A library still stays if its last replica could not be opened in the start that deleted it, as on a full disk.

**Tests.** `a_library_goes_though_its_node_restarts_right_after_the_deletion`, `a_deletion_leaves_the_library_of_a_circuit_whose_log_is_away`, both seen to fail.
