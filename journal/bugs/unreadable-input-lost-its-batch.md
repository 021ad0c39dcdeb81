# An input that was too large to be read aborted its batch

**Found by** a reading of [an earlier fix](client-outgrew-its-budget.md).

**How it showed.** Under `prlimit --data` of 800 MB, a file of 180 KB whose broadcasts lower to 45 million gates aborted the client, and the other inputs got no result.

**Cause.** An input was weighed only once it had been read.

**Fix.** `client/intake.rs` gives the reader the most gates that the batch could hold, with `--tries` too, and the reader stops there. An input that is over one thread's part of the memory is read again, with no other such beside it.
A file is not loaded if it is larger than the memory that is left.

**Cost.** Such an input is partly read twice, and waits for its turn. A file of over 16 MiB may be refused for memory that others hold only for a moment.

**Left.** Only gates are counted, not angles, the text of kept statements or many gate definitions. A lone input is tried whatever its size.

**Test.** `inputs_that_are_too_large_to_be_read_fail_and_the_rest_are_written`.
