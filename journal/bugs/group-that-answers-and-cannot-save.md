# A group that answered and could not save was called busy, and is not moved

**Found by** a tester of the core, with one-way partitions.

**How it showed.** Three replicas of a group could be called and could not call. The circuit was never moved, though seven nodes were healthy, and came back bare and stale.
With two dead and one such replica, or one of three machines dead, its fault called the nodes "too busy or too slow".

**Cause.** Both the roll call and the search for a fault count the replicas that answer the client. Saving needs three that reach each other.

**Fix.** A circuit with no search and no other fault now names the replicas that are down or cut off, if too few are left to save. **Cost:** none.

**Open.** Such a group is still not moved. If a worker has reported on it, the job exits with 0 and the result is only marked stale. Nothing saved is lost.
No fix was tried. A client skips the roll call of any group that gives a fresh best, so it would have to ask every quiet group what its replicas reach. New groups are also placed by what the founder reaches.

**Tests.** `one_dead_machine_of_three_is_named`, `replicas_that_cannot_call_their_peers_are_named`, `known_issue_a_group_that_answers_and_cannot_save_is_not_moved`.
