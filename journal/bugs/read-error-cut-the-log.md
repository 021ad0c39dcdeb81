# A passing read error erased an intact log

**Found by** a tester of the operator's tools and a tester of the core.

**How it showed.** Reads gave EIO for some seconds on all holders. The logs were cut to nothing, and the circuit read as empty and fresh.

**Cause.** Unreadable sectors were read as zeros, and zeros were taken for a torn end.

**Fix.** A log with unreadable sectors is never cut. Three such replicas cannot vouch for each other, so they are stale, and the scrub starts each again once it can read.

**Cost.** With lasting bad sectors on three replicas, a restart of all leaves the group stale until one of the disks is replaced.

**Tests.** `read_errors_at_a_start_cut_nothing_and_pass_for_nothing`, `read_errors_on_two_disks_are_made_good_by_the_others`, `seeds_with_read_errors_and_lost_libraries_keep_every_promise`.
