# Asking for a job back stopped a new node's catalogue

**Found by** the tester of disks and deletions, a model. It came with [setting aside](../setting-aside.md).

**How it showed.** With the file `undelete` in an empty data folder, that replica never opened, and the other four stayed stale.

**Cause.** The node wrote its log anew before the log's folder existed.

**Fix.** A log with no notes is left alone.

**Cost.** None.

**Test.** `a_job_comes_back_beside_an_empty_data_folder`
