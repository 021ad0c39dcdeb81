# A terminal that had hung up, or a non-blocking pipe, gave exit 2

**Found by** a tester of the clients.

**How it showed.** After a dropped `ssh`, `optimize` wrote everything and exited with 2, which says that it could not start. A steady reader of a non-blocking pipe, as Node and asyncio make,
got 64 of 279 kB of `--json`, and exit 2.

**Cause.** Only `EPIPE` counted as closed output, and `EAGAIN` as an error. Each command wrote to standard output by itself.

**Fix.** Commands write through `outlet/stream.rs`, as standard error does. It waits for room, and takes `EIO` from a terminal for a closed pipe.

**Cost.** None.

**Tests.** `a_terminal_that_has_hung_up_is_closed_output` and `a_reader_that_does_not_block_gets_all_of_the_output`, both seen to fail.
