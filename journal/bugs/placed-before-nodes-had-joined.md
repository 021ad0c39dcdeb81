# A group that was placed just after a blackout read stale

**Found by** `four_go_on_after_a_power_cut_that_the_fifth_does_not_survive`, which failed in 2 of 16 runs on crowded cores.

**Wrong guess:** that control had lost its new leader, since those runs took 3 s longer. Its log showed one election.

**Cause.** The client found the new leader before the nodes did, and had its group placed. A node that finds a group in the first orders of its start cannot know that it never held it, so it must catch up as an empty disk does.
With the fifth machine dead, the four went on after their 3 s, stale.

**Fix.** For its first two heartbeats' time, a leader places no group until it has heard three storing nodes. It already prefers those that it has heard.
