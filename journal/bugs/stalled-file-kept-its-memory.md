# A file that stalled halfway kept its turn for memory

**Found by** the list of known issues, which had it with a test.

**How it showed.** Other large inputs of the batch waited, and failed at the deadline.

**Cause.** The thread that was stuck in the read owned the text, so the turn could not be given up without counting that memory twice.

**Fix.** The waiting task owns the text, and the thread appends pieces to it. After a second with no piece, text and turn are dropped. The file is read anew once it answers, with twice the patience.

**Cost.** A batch's large files are read on one core each, with one more copy. Not timed.

**Test.** `a_file_that_stalls_halfway_gives_up_its_memory_and_is_read_again` (client).
