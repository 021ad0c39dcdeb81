# One of three zones had most of the voters

**Found by** two model testers apart, on 06930d9e.

**Symptom.** Zones of 5, 2 and 2 machines gave the first five of nine voters. When it was lost, no job began or ended. Repair made the same state of 6, 3 and 3, once a small zone had lost two.

**Cause.** The number of voters came from the number of machines alone. Zones only ranked the candidates.

**Fix.** The planner takes the largest number, down to five, with which no zone has half. If there is none, as with 4, 1 and 1, it keeps all and `status` names the zone. A cluster that is uneven mends itself, since the leader always works towards the wanted voters.

**Cost.** Such a cluster has fewer voters: seven for 5, 2 and 2, and five for 4, 2 and 1. It so bears fewer lost machines, and a blackout needs all five of five.

**Tests.** `no_zone_has_half_of_the_voters_if_five_can_be_chosen_so`, `uneven_voters_are_mended_and_a_repair_makes_none`.
