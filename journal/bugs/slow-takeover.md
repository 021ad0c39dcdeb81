# Under a crowd, a new best came over 5 s after the extractor was lost

**Found by** the promise check, whose crowds took 5.66 to 9 s now and then.

**Cause.** In logs of `crowd-paused` and `crowd-cut-off`, the takeover itself takes about 2 s. But the fault comes while the few tiles of the first pass are still out, so
the successor has nothing to select. It then waited 1.9 s for holders that were cut off, and cut no tile while outsize ones were claimed. So the new best was the end of some
first pass of 250,000 gates, on a worker with a tenth of a core. Those passes were also revoked and begun again, three times by each steward, though all workers were as starved.

**Fix.** A successor that has gained nothing hands out one tile of 1,000 gates at once. Workers say what share of a core they get, and a starved first pass is revoked only if most of those who wait get more.

**What is not known.** No run here missed the 5 s, before or after, so the cause is read from runs that held. A replica that finds itself slow still waits 30 s, which may explain other misses.

**Left.** A probe's wait and its patience each [grew with the group](huge-group-kept-a-slow-steward.md).

**Cost.** That tile may overlap a first pass: at most 2.2% of the gain was redone in four seeds of the simulated crowd. A routed circuit gets no such tile.

**Test.** `a_successor_with_nothing_to_select_hands_out_one_small_tile_at_once` and `a_starved_first_pass_stays_where_it_is_if_those_who_wait_are_starved_too`.
