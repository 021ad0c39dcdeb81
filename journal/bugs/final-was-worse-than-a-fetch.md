# A final result was worse than an earlier `fetch`

**Found by** two model testers. While control had no leader, `fetch` wrote 294,145 two-qubit gates. The owner was then killed, and the final result had 335,504. And what a client wrote for a dead owner was stored nowhere, so the next `fetch` went from 14,894 to 16,536.

**Cause.** An owner compared its last result only with control's best, and a stand-in recorded nothing.

**Fix.** A stand-in saves its result as a copy, as an owner does, and then reads the notes. An owner saves its last result, then reads the notes, and ends with the cheapest copy if there is a cheaper one. This holds for circuits in pieces too. [The decision](../shown-results-are-recorded.md) has the other options and the limits.

**Cost.** One read of the notes at the end of each circuit. A stand-in with new gain uploads its result.

**Tests.** `a_stand_in_records_what_it_shows` and `a_copy_that_its_owner_has_never_heard_of_becomes_the_final_result`, in `cluster-sim/tests/scripted/shown.rs`.
