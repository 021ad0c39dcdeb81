# A result was final without the diffs of absent holders

**Found by** two model testers. Three replicas confirmed diffs while they were cut off until the deadline. The result was final at 180 gates where those left 80, and was not `incomplete`. A third tester found that an earlier `fetch` made a circuit stale for good whose region was only away.

**Cause.** A drained successor passed for a complete group. And an owner that had a fetched copy stopped waiting for its regions, but could not make that copy final.

**Fix.** Draining tells who vouches for it. The owner [waits for the holders](../absent-is-not-lost.md), also those of earlier rounds and of pieces. After a loss, an earlier owner's copy that reaches the reported best becomes the final result.

**Cost.** Such a result is late until the holders are back or given up. `fetch` and `--from latest` take its copy meanwhile.

**Tests.** `a_result_waits_for_diffs_that_only_absent_holders_have`, `a_result_waits_for_the_absent_holders_of_an_earlier_round`, `a_circuit_in_pieces_waits_without_an_owner_for_the_holders_of_a_piece`, and the rest of `scripted/absences.rs`.
