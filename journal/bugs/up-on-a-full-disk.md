# `cluster up` could not start the nodes of a full disk

**Found by** a tester of the operator's tools, after the fix for [full disks](full-disks-could-not-be-emptied.md).

**How it showed.** It failed before any node had given up its reserve, so no job could be deleted.

**Cause.** It wrote `cluster.toml` at every run, and gave up if it could not write a node's number into `pid`.

**Fix.** A file that would stay the same is not written. The number is only a hint, and is written once the node answers.

**Cost.** None. With options that change the file, it still needs room.

**Tests.** `up_starts_the_nodes_of_a_full_disk_so_that_a_job_can_be_deleted` (regraft), `a_file_that_would_stay_the_same_is_not_written` (node).
