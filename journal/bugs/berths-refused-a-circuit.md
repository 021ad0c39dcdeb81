# A round that did not fit made nodes refuse new circuits for good

**Found by** a tester of [the fix that claims a round's room first](halted-without-room.md).

**How it showed.** Beside a cut circuit whose next round did not fit, 21 of 35 new circuits that fitted failed at once with "lacks the memory".

**Cause.** Its coordinators claimed some berths and gave them back about every second. A node counted those as staying, so its refusal was final. So it did the claim of a killed client, for 60 s.

**Fix.** Only a group that has its input counts as staying. A mere claim soon becomes one, is given back or lapses, so the refused founder tries again. Two rules keep founders from waiting for each other:

- One that is refused gives back its claims on the other nodes before it pauses.
- A coordinator, which holds the rest of its round's room, waits 10 s at most. It then gives all back and begins anew.

**Cost.** A circuit that does not fit hears so only once the others' inputs have arrived. After a client is killed, a circuit that needed its room [waited up to 60 s](killed-clients-claim-stood.md).

**What failed.** Commit e432d3b marked a berth's ID and bounded no wait, so `a_coordinator_whose_region_is_refused_begins_anew` hung. It was taken back.

**Tests.** `a_berth_refuses_no_other_group_for_good` and `a_founder_waits_for_a_dead_ones_claim_and_keeps_no_room_meanwhile` (node), and that one (job).
On six stores of 1 GiB with one down, beside 848,000 gates in eight regions, 2 of 80 new circuits were refused before the fix and none of 80 after it.
