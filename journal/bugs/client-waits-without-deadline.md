# Stalled files and late work ignored `--time` and signals

**Found by** a reading of the manual, and a tester of the clients.

**How it showed.** A pipe as an input, a library or a map held the job for ever. A time too short, or a busy machine, was
overrun without a bound. A signal while the library loaded killed the process.

**Cause.** The timetable planned the phases, and nothing ended one that ran late.

**Fix.** `client/deadline.rs` gives up loading, reading, waiting and staging, each with an error that names it. The other
results and the reports are written, and unfinished files are removed. `docs/command-line.md` lists each wait.

**Cost.** An input that would have been read late fails, and so does a large one with no gain that would have been written late.

**What was not done.** A result that has gained is never given up (`pause-discarded-batch.md`), and neither is a sync.

**Tests.** Those in `crates/regraft/tests/local/folder/waits.rs` and `crates/job/src/client/deadline.rs`.
