# A running client followed its circuit no further after a restore

**Found by** a tester of the operator's tools.

**How it showed.** The whole cluster was restored early in a job. The search went on, but the client wrote what it had before the restore, marked stale.

**Cause.** A client asks for the way from its own best selection. The restored group had never had that one, and refused.

**Fix.** A replica that has the selection to reach, and lacks the other, gives the way from the root. The client takes it as any other fork.

**Cost.** If two extractors have forked and a replica has only the better branch, it sends that whole instead of refusing.

**Test.** `the_way_from_a_selection_that_a_restore_has_undone_begins_at_the_root`.
