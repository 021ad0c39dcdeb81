# A huge group kept a slow steward for over 5 s

**Found by** a reading of the code against the promise that a slowed or silent extractor is replaced within 5 s.

**Cause.** The wait before a probe and the probe's patience each grew by 1 s for a million gates, lest a steward that builds its graph be deposed. The second also doubled with each takeover, so a million gates missed the bound after only one.

**Fix.** Both stop at 1.75 s, until every replica has had its turn. A steward that builds its graph needs neither: it is found busy by its processor time, and that allowance still grows with the group.

One run each, on five nodes of a busy machine:

| | Before | After |
|---|---|---|
| 3.5 million gates, and a steward that runs for 10 ms in every 500: the takeover comes after | 3.0 s | 1.5 s |
| 2 million gates for 100 s, with all on one core beside two busy loops: takeovers | 1 | 1 |
| Two-qubit gates left there | 876,087 | 875,643 |

So no run here missed the 5 s. A worker's complaint saves the wait before the probe.

**Cost.** Where every machine is starved, a huge group may have four takeovers in quick succession, and each successor begins its graph anew.

**Still open.** A fifth takeover in a row waits longer, or such a cluster would never extract. A cluster of hundreds of nodes adds its grace for the network. And the successor has yet to build its graph.

**Tests.** `a_slow_or_silent_steward_of_any_size_goes_within_5_s_until_each_replica_has_had_a_turn`, `a_busy_steward_has_longer_the_larger_its_group_is` and `known_issue_the_fifth_slow_steward_in_a_row_stays_for_over_5_s` (steward).
