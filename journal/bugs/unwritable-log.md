# A log line that could not be written was a panic

**Found by** testers of the clients and of the operator's tools.

**How it showed.** With standard error on a closed pipe or a full disk, a client died without its result. A node panicked while it
logged that a replica had stopped, and never opened that replica again.

**Cause.** `eprintln!` panics when its write fails. The commands used it, and so does `tracing-subscriber` to report a failed log line.

**Fix.** The subscriber drops such a line. Commands print through `display::note`, and clippy refuses the printing macros.

**Cost.** A lost line goes unremarked. A reader that stays but does not read still blocks the writer.

**Tests.** `operator::logging`.
