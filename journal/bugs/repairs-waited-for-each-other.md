# Copies and a repair waited for each other

**Found by** seed 4706 of the cluster's simulation, at `198a5477`.

**Cause.** One machine had died, and then all lost power. A new leader took the dead one to be up for a few seconds, and handed the seats of draining nodes over. After a blackout a replica must hear from all four
peers, so those copies needed the dead machine's seats to move too. But both nodes that could take them had reached their limit of eight copies, with just those. Nothing could change for the 15 minutes after which a copy counts as stuck.

**Fix.** The last of a node's eight copies is kept for a replacement in a group that has an overdue copy.

**Tried first:** not to count overdue copies in groups with a lost seat. That broke the bound of eight, and its test.

**Cost.** Other repairs have seven copies a node at once, which was not timed. Such a repair is still about 20 s late.

**Test.** `copies_that_wait_for_a_dead_peer_do_not_keep_its_seat_from_moving`
