# `fetch` went back during a takeover

**Found by** two model testers. After a fresh read of 98,912 two-qubit gates the owner was killed, and `fetch` wrote the input's 135,719 with exit 0. A plain `cluster drain` did the same.

**Cause.** A successor answers as soon as it has lowered the input, with whatever it has checked so far. `fetch`, `store export` and `optimize` took that answer, or a stand-in's, and compared it with nothing. Only a stand-in with no gain at all got a fault.

**Fix.** `Shown` (`app/client/src/remote/shown.rs`) holds the least cost that control has accepted or that a stored copy has, and every way out asks it. `fetch` stands in if the owner's answer falls short, and asks the owner again for up to `--timeout` if that does too. `optimize` takes a short answer only once the circuit is overdue. What is still short gets a fault with both counts, the exit code is 1, and it replaces no cheaper file even with `--force`. With no control, no owner and no majority of a region, `fetch` cannot compare. It writes what it has, and says that.

The comparison showed a second bug. With three of five nodes paused, `optimize` wrote 204 gates where 178 were reported, though the two others held all of it. Its stand-in had 0.7 s, and waited 1 s for the first round's counts, which only the report needs. It now waits 50 ms.

**Cost.** One more read of the notes for each copy. A `fetch` that cannot reach the best takes up to one `--timeout` longer. Some runs that exited with 0 now exit with 1.

**Tests.** In `cluster-sim/tests/scripted/shown.rs`: `a_fetch_waits_for_the_reported_best`, `a_fetch_that_cannot_reach_the_reported_best_says_so`, `optimize_says_that_it_falls_short_of_the_reported_best` and `a_step_back_replaces_no_cheaper_file_even_by_force`.

**What failed.** A first test fetched every 10 ms during a takeover. It passed without the fix, perhaps because computing takes no simulated time, and was dropped. The tests now hide the last diffs from the successor.
