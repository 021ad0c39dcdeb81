# The test of rot failed now and then

**Found by** CI, twice: "never happened: the device is mended".

**How it showed.** The same steps, on the real program beside other load, failed 4 times in about 500.

**Cause.** The test, which took for granted that a file stays in the page cache for ten seconds. A kernel with proactive reclaim drops clean pages with memory to spare: in 24 s it dropped
some of 29 among 400 idle files. A rotten page that is not cached cannot be mended in place. The three runs that logged it show the right answer: the replica stopped, and its frame was copied from a peer
to the log's end. The test waited for the old bytes to return.

**A wrong guess** was [a long rest](scrub-rested-for-its-waits.md), for which the test had been given a restart. CI's failing runs had set up in under 2 s, so their first pass was on time.

**Fix.** The test holds its files' pages in pipes, so that they stay cached. Its restart is gone again, and its assertions are unchanged.

**Cost.** None.

**Test.** `rot_beneath_the_page_cache_is_mended_in_every_block_of_a_log_and_a_library`
