# A round that did not fit made nodes refuse new circuits for good

**Found by** a tester of [the fix that claims a round's room first](bug-halted-without-room.md).

**How it showed.** Beside a cut circuit whose next round did not fit, 21 of 35 new circuits that fitted failed at once with "lacks the memory".

**Cause.** Its coordinators claimed some berths and gave them back about every second. A node counted those as staying, so its refusal was final.

**Still open.** Commit e432d3b marked a berth's ID, and made a refusal final only if the circuit would not fit without the berths either. It was taken back: a coordinator whose
region found the room held by berths then tried for ever, and `a_coordinator_whose_region_is_refused_begins_anew` hung. A fix must also bound that wait.

Letting every claim that has no input pass was not coded: two circuits that each hold a part of the room would wait for each other.

**Test.** `known_issue_a_berth_refuses_another_group_for_good`.
