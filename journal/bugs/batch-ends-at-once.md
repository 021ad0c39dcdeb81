# A small file that expands ended a long job at once

**Found by** a tester of the clients.

**How it showed.** With a file of 2 million gates beside 1.5 kB of nested definitions, a job of 20 minutes ended after a second,
with nothing searched and exit 0. An input from a pipe had the opposite fault, and overran `--time` by 0.4 s.

**Cause.** The timetable applied the gates per byte of the files read so far to the whole batch, with no bound. The cutoff lay
in the past for a moment, and a cutoff is final. A pipe has no size, which was taken to mean that nothing had been read.

**Fix.** Files speak for at most 16 times their size of others, and all guesses together claim at most a quarter of the time.
Gates that have been read count, whatever their file's size.

**Cost.** None.

**Tests.** `a_small_file_that_expands_says_little_of_a_large_one` and `time_is_kept_back_for_an_input_from_a_pipe`, in
`crates/job/src/client/timetable.rs`.
