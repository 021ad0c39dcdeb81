# A replica whose log was gone stayed ready

**Found by** a tester of the operator's tools.

**How it showed.** Folders were removed on one running node after another, gated on `status --wait`, and every diff was lost.

**Cause.** An idle replica looked at its log only at a scrub, and a busy one wrote on into the removed file. Some stops were never retried.

**Fix.** Each status and each sync checks that the log is the same file at the same length. A status also writes missing libraries again.
Every stopped replica is retried, and its stop is logged last.

**Cost.** A `stat` for each sync, and two for each replica in a status.

**Tests.** `a_replica_whose_log_is_removed_cut_or_replaced_is_not_ready`, `a_file_that_is_removed_while_it_is_open_fails_its_next_sync`, `a_status_finds_the_libraries_back_on_disk`.
