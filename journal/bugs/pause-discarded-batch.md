# A pause across the deadline threw a whole run away

**Found by** a tester of the fixes to the deadline.

**How it showed.** A local run of 300 circuits was stopped from 10.3 s to 14.3 s of its 12 s. On waking it failed every circuit, though
it held their checked gain. A batch of 5,000 on a busy machine lost the circuits that were last in the queue, among them the largest.

**Cause.** Writing was given up at a fixed time, whether or not it was making progress, and the pause counted against it.

**Fix.** Only a result of 100,000 gates or more that has gained nothing is given up. Small reads and waits end when no work has ended
for 2 s after the time. The time gives nothing up for 2 s after a pause. When there is no time to verify an earlier result, its
gates are still counted, so that one which is no cheaper does not keep the new one out.

**Cost.** A run whose writing is late overruns `--time` by as long as that takes.

**Tests.** `a_result_is_written_however_late_it_is` (`crates/job/src/client/desk.rs`), `time_in_which_the_process_did_not_run_is_no_stall` and
`small_work_goes_on_while_there_is_progress` (`deadline.rs`), and `with_no_time_to_verify_a_result_that_is_no_cheaper_is_copied_and_replaced`.
