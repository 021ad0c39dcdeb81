# An unread terminal, or a slow reader of the log, held a run past `--time`

**Found by** a tester of the fix for [slow readers](slow-reader-cut-off.md).

**How it showed.** A long summary on a terminal that nobody read kept the program for 10 s. A slow reader of standard error kept it until it had taken up to 4 MiB of log.

**Cause.** A pseudo-terminal counts no unread bytes, so whatever its buffer took looked like a read. Lines of the log were waited for like errors.

**Fix.** A terminal has read only once it takes more after it was full. Until then it gets 2 s, since it shows reads only 4 KiB at a time. Once the program is overdue, the log is dropped
after 0.5 s of waiting for room.

**Cost.** A terminal that takes under about 2 kB/s loses the end of a long summary after `--time`, with exit 141. A reader that is behind then loses warnings.
The errors and the summary are still written whole to a reader that goes on reading, however late that makes the run.

**Tests.** `a_terminal_that_is_never_read_does_not_pass_for_a_slow_reader` and `a_slow_reader_of_the_log_gets_the_errors_but_not_the_rest_after_the_time`, seen to fail.
