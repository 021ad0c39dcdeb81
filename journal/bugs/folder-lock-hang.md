# The wait for the output folder's lock had no end

**Found by** a tester of the clients.

**How it showed.** Under `flock out regraft optimize --out out` the job ignored `--time` and `SIGTERM`, and said nothing.

**Cause.** It took the lock of the folder itself, with a call that blocks.

**Fix.** The lock is on a file `.regraft-lock-*.part`, which exists only while a result is named. The wait is told of, and ends
with the time or a signal.

**Cost.** A run of this release and one of an earlier release do not keep each other out.

**Tests.** `a_lock_on_the_output_folder_holds_nothing_up`, in `crates/regraft/tests/local/folder/waits.rs`, and
`the_wait_for_the_lock_ends_with_the_time`, in `crates/job/src/client/destination/tests.rs`.
