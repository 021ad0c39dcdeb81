# `verify` and the report gave different costs for an input on a one-way map

**Found by** a tester of the fix for [earlier jobs with swaps](old-job-with-swaps.md).

**How it showed.** For an input with one swap, the report had 9 gates before and 9 after, and `verify --coupling MAP` had 5 and 9.

**Cause.** The report counts the input with its swaps [turned to the map](swap-voided-a-map.md). `verify` did not turn them.

**Fix.** `verify` turns them to the directions of its `--coupling`. The verdict does not rest on that count.

**Cost.** For such an input it derives the library's lemmas and spells the input once more. Without the map it has no directions to turn to, so its count is still the lower one.

**Test.** `verify_counts_an_input_on_a_one_way_map_as_the_report_does`, seen to fail.
