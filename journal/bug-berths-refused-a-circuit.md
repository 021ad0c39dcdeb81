# A round that did not fit made nodes refuse new circuits for good

**Found by** a tester of [the fix that claims a round's room first](bug-halted-without-room.md).

**How it showed.** Beside a cut circuit whose next round did not fit, 21 of 35 new circuits that fitted failed at once with "lacks the memory".

**Cause.** Its coordinators claimed some berths and gave them back about every second. A node counted those as staying, so its refusal was final.

**Fix.** A berth's ID is marked. A refusal is final only if the circuit would not fit without the berths either, so the client tries again.

**Cost.** A new circuit may wait for a moment. **What failed.** Letting every claim that has no input pass was not coded: two circuits that each hold a part of the room would wait for each other.

**Test.** `a_berth_refuses_no_other_group_for_good`.
