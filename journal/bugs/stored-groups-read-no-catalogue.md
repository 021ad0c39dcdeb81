# Reads of a group from `store create` missed its spare, and left no mark

**Found by** two testers, both models: one of [the spares](../spares.md), and one of the clients' record.

**How it showed.** A group lost three disks and went back. `store best` gave 14 as fresh after 2, though the spare had 2. With no disk lost, two replicas that woke from a pause
hid the spare likewise, in a stale read. And with no spare, a group that went back was fresh below an earlier fresh read.

**Cause.** Such a group has no rounds, so a reader skipped the catalogue while any replica served. But the catalogue also names the spares, and keeps the costs that were read.

**Fix.** Every read looks at the catalogue, and notes a new best there. The same holds for the spares of a region that is read by itself.

**Left.** Such a read is still fresh without a majority of the catalogue, as it always was. I took that to be right within two lost disks, wrongly: a tester cut a reader off from the catalogue and from a spare that was ahead, and got 14 as fresh after 12. The fix left to try is to need the catalogue, as for a job.

**Cost.** A read of the catalogue, and a save for each new best. Each can wait 3 s, or 1 s in a watch, while the catalogue has no majority.

**Tests.** `a_stored_group_that_has_gone_back_is_read_from_its_spare` and `a_stored_group_that_goes_back_to_before_a_fresh_read_is_stale_until_it_has_that_gain_again`.
