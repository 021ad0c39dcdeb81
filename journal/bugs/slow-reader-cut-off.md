# A slow reader got half of the report

**Found by** a tester of the files.

**How it showed.** A reader that took a steady 100 kB/s got 430 kB of a 1.4 MB `--json` report, and exit 141.

**Cause.** [The fix for readers that never read](unread-log-blocked.md) gave any reader 3 s after `--time`, and pauses of 0.5 s. A run that uses its
time is overdue as soon as it prints.

**Fix.** A reader that goes on reading gets everything, and a pipe's count of unread bytes shows even small reads. Only one that has never read is given up
after 0.5 s. The bound of 3 s holds only after a signal, and for the summary only if the signal came while it was printed.

**Cost.** A slow reader keeps the program past `--time`. One that reads some of the summary and then stalls keeps it for 10 s.

**Test.** `a_slow_reader_gets_the_whole_summary_after_the_time`.
