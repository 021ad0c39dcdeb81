# Reads of a group from `store create` missed its spare, and left no mark

**Found by** two testers, both models: one of [the spares](../spares.md), and one of the clients' record.

**How it showed.** A group lost three disks and went back. `store best` gave 14 as fresh after 2, though the spare had 2. With no disk lost, two replicas that woke from a pause
hid the spare likewise, in a stale read. And with no spare, a group that went back was fresh below an earlier fresh read.

**Cause.** Such a group has no rounds, so a reader skipped the catalogue while any replica served. But the catalogue also names the spares, and keeps the costs that were read.

**Fix.** Every read looks at the catalogue, and notes a new best there. The same holds for the spares of a region that is read by itself.

**A wrong guess** was that such a read could stay fresh without a majority of the catalogue. [It cannot](fresh-reads-passed-over-spares.md).

**Cost.** A read of the catalogue, and a save for each new best. Each can wait 3 s, or 1 s in a watch, while the catalogue has no majority.

**Tests.** `a_stored_group_that_has_gone_back_is_read_from_its_spare` and `a_stored_group_that_goes_back_to_before_a_fresh_read_is_stale_until_it_has_that_gain_again`.
