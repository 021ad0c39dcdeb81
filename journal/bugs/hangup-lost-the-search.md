# Closing the terminal lost a local run's search

**Found by** a reading of the signal handling. `SIGHUP` killed `optimize` and `fetch` at once, so a local run kept only its last checkpoint, and wrote no report.

**Cause.** Only Ctrl-C and `SIGTERM` had a handler.

**Fix.** `SIGHUP` does what they do, unless the process was started with it ignored, as by `nohup`.

**Cost.** A hangup ends a job on a cluster too, where that went on without its client. Use `nohup` for a job that must outlive its terminal.

**Test.** `a_hangup_ends_the_job_as_a_signal_does_unless_it_is_ignored` (regraft).
