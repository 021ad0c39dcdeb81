# `status --wait` vouched for logs that were gone

**Found by** a model tester of the operator's tools, on 06930d9e.

**Symptom.** After a restart, a finished job's `groups/ID` was removed on one node at a time, as the manual says, with `status --wait` between. That passed five times, and both final results were gone from every disk. It also passed after a restore of logs that were all zeros.

**Cause.** A start leaves the log of a finished group unread, and reported it from the summary in its `seats` file. Nothing looked at the disk again until the log's turn to be opened, half a minute later at the soonest. A hidden job's replica was never looked at, unless it was starting.

**Fix.** A resting log is ready only once this process has read all of its frames, and while its file keeps its inode, length and time. Each status looks, and any change opens the replica, which then copies from its peers. The scrub covers resting logs too. Hidden jobs follow the same rule (`node/src/host/resting.rs`).

A model tester of this fix then zeroed the files of `libraries` at their length, on all five nodes between two scrubs. Every wait passed, and after a restart no diff could be read. A status looked only at those files' lengths. It now compares them with what is in memory, which reads the libraries in use from the cache: `a_status_writes_an_overwritten_library_anew`.

**What lost.** A look at the length and the time alone, which is what a start did. Zeros and rot keep both. Opening every log at the start would do, but replays each, and takes the memory of all.

**Cost.** After a start a node is ready only when it has read its finished logs once, at the disk's speed, with checksums and no replay. Calls are not held up by that. A status makes one `stat` for each resting log, as it did for each open one.

**Tests.** `a_node_is_ready_only_with_the_logs_of_its_finished_and_its_hidden_jobs`. `a_start_finds_rot_in_a_finished_jobs_log_before_its_node_is_ready` replaces a test which demanded that a rotten log stay unread when its node was ready.
