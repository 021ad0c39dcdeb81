# Every start reopened deleted groups

**Found by** the tester of the operator's tools, a model. Three nights of 300 circuits were enough.

**How it showed.** After one restart and `undelete`, 271 of 300 circuits were stale for good, with no fault. Each start also began the week until the purge anew.

**Cause.** A node read the catalogue a page of 1 MiB at a time, and acted on each page. It opened a group whose tombstone was on a later page, and then deleted it as one that had not caught up.

**Fix.** A node learns the listings of a read only with its last page.

Acting only on last pages would not do: another replica's read, or the node's own save, can end in between. Holding back whole pages would keep the announcements of every deleted job in memory.

**Cost.** A starting node decodes all pages but the last twice, and opens a group that is not on its disk only when it has read them all. It was not timed.

**Test.** `a_restart_leaves_a_group_aside_whose_tombstone_is_pages_after_its_listing`, seen to fail.
