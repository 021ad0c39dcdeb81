# In a batch, a valid file with no header failed with a false syntax error

**Found by** a tester of [an earlier fix](unreadable-input-lost-its-batch.md), which caused it.

**How it showed.** One line of OpenQASM 3 with no header and 500,000 gates failed with "unknown gate `qubit`" beside another input, with 32 threads under 800 MB. Alone it passed.

**Cause.** Such a file is read as version 2 and then as 3, and the error on the later line was reported. That hid version 3's lack of room, so the second, larger reading never came.

**Fix.** A lack of room in either reading is the outcome. **Cost:** none.

**Test.** `a_line_with_no_header_is_read_again_if_it_outgrows_one_threads_part`.
