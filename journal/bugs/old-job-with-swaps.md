# `fetch` of an earlier job with swaps went against a one-way map

**Found by** a tester of the fix for [swaps on a one-way map](swap-voided-a-map.md).

**How it showed.** `fetch` exited 0 with gates against the map, on each pair that the input swaps.

**Cause.** Earlier releases stored a map's pairs without their order. `fetch` took the directions from the lowered input, where a swap goes both ways.

**Fix.** For such a job, the gates that may be part of a lowered swap count for nothing. If the others run no pair both ways, the device may be one-way: the result is turned to their directions,
and the circuit fails if it still has a `cx`, `cy`, `ch` or `ecr` in a direction that none of them shows. `--force` writes it.

**Cost.** The store does not tell a map from `--coupling auto`, or a one-way map from one that the input happens to use so. Such a job gets more one-qubit gates, and needs `--force` if a pair has only swaps.

**Still open.** An input that runs any pair both ways is taken for one of a two-way device, though a map may mix the two kinds. Earlier releases did not promise directions, and nearly every routed job would be refused otherwise.
The fix had [three faults of its own](guess-became-the-map.md).

**Tests.** `an_earlier_job_with_swaps_keeps_to_a_one_way_map_or_fails` and `known_issue_an_earlier_job_goes_against_a_map_that_is_partly_one_way`.
Real jobs of e74ece1, in `cx` and in `ecr`, showed the bug before and not after.
