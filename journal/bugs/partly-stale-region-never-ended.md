# A region with two stale replicas never ended

**Found by** a model tester of [the new closing](../final-means-complete.md), which had caused it.

**How it showed.** One replica was dead and two others restarted. The circuit stayed `running`, and changed its owner every 31 s.

**Cause.** The two went on stale, so no three could vouch for a read. The owner took a group for stale only if the first three that answered all were.

**Fix.** It counts all answers. A group is stale if a majority is ready and no majority has caught up. Its circuit then ends marked `incomplete`, as it does with four stale replicas.

**That was wrong.** The absent holder [may alone have a diff](final-without-the-third-holder.md). The circuit is now postponed, and that entry has the tests.
