# Asking for one job back brought another too

**Found by** the tester of disks and deletions, a model. It came with [setting aside](../setting-aside.md).

**How it showed.** The other job had been deleted with two nodes down, and a third was then restored.

**Cause.** Writing the log anew made every disk look like a copy. So the two that had only missed the deletion counted as restored.

**Fix.** Taking out a tombstone on request keeps the log's provenance. Any rewriting also keeps the fact that the log was damaged, which was lost in the same way.

**Left.** A kill between the new log and its note leaves that one disk looking like a copy.

**Cost.** None.

**Test.** `another_deletion_stands_that_only_two_disks_still_have`
