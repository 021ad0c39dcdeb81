# A reader that never read blocked the program

**Found by** a reading of [the fix for a closed log](unwritable-log.md).

**How it showed.** With standard error on a full pipe, a node stopped serving, and a client passed `--time`, Ctrl-C and `SIGTERM`. So did a
client whose summary went to one.

**Cause.** Every thread wrote its own lines, under one lock, and the signals had been taken over by the threads that were stuck.

**Fix.** Log lines, notes, panics and the progress line go through a queue to one thread (`outlet.rs`). Past 4 MiB, log lines are dropped and counted.
At the end the program waits while the reader takes something every 2 s. The summary waits until `--time` or a signal; after that, a reader that
[has stalled](slow-reader-cut-off.md) counts as gone (exit 141). `poll` tells a full pipe from a writer that waits for a core.

**Cost.** A thread. A reader that pauses for over 2 s at the end, with a full pipe, loses the last lines. A kill can lose lines that are queued.

**Left as it is.** Commands whose output is their work, such as `store save`, wait for their reader. Signals end them.

**Tests.** `crates/regraft/tests/local/folder/readers.rs`, `a_node_whose_log_is_not_read_saves_and_heeds_a_signal`.
