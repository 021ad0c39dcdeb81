# Long first turns left half of a batch unsearched

**Found by** a tester of plain use.

**How it showed.** One search thread, twelve routed circuits of 30,000 gates in all, and 15 s: two to six had no search, and the job exited with 1.

**Cause.** A first turn put off routing and the scout only if the circuit's share of the time was under a second. The largest went first, and took twice their shares. Nothing was kept back for the rest.

**Fix.** A first turn is also brief if twice its share would leave under five times what the untouched circuits need, by the same figures that make a job's time ample.

**Cost.** In a short batch with few workers, a large circuit is first routed in its second turn. The night on 400 machines is not short in that sense.

**Test.** `a_first_turn_is_brief_only_while_time_is_short_and_another_circuit_has_had_none` (job). It fails if no time is kept back.
