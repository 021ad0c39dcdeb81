# After a whole restore, a leader with an empty folder trusted the backup's deletions

**Found by** a model tester. Two of five folders were empty, as the manual allows, and one of those won the election. A job that had been undeleted since the backup was purged.

**Cause.** Only a leader whose own folder was a copy knew of the restore.

**Fix.** The first voters to pass the start-up check see that only copies have the latest log. Each of those doubts all deletions, whoever leads. The rules of the check are as they were.

**Left.** If all of those die before their first orders and an empty folder leads, nobody doubts.

**Cost.** None.

**Tests.** `any_disk_sees_a_restore_if_copies_may_have_undone_decisions`, and `so_does_one_with_an_empty_folder_whichever_node_leads`, which shows the bug only when that folder wins.
