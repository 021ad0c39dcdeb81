# A new group that lost two machines was never healed

**Found by** the cluster's simulation, in 3 of about 160 seeds, once faults struck from the first moment. Each lost a zone within seconds of a group's placement.

**Cause.** A node that finds a seat in its first orders cannot tell that it has never held it, so it must catch up. Just after a founding that is so for most nodes. Two of the five died
before the others had caught up, and those reported that they were behind. A successor began only from a caught-up holder or a former one. So the group stayed short, and its nodes were never ready.

**Fix.** If no holder has caught up, no former one is back and some are down, a successor begins from the founders that run. The absent ones count as unheard, so reads are stale until their logs
are merged or they are removed. That can happen only once to a group.

**Not done:** to count a node as a founder because its process had seen the cluster founded. That would leave the same gap after a blackout, and would be wrong for imported groups.

**Cost.** None.

**Test.** `founders_that_lose_their_peers_before_they_have_caught_up_go_on_as_a_successor`
