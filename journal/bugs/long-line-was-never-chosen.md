# Gain at the end of a long line was never chosen

**Found by** a tester, a model, with `store save` and no fault.

**How it showed.** 4,199 diffs moved one gate to and fro, and the last cancelled two `cx`. The fresh best was the bare input. With 4,000 it worked.

**Cause.** One exchange could add 4,096 diffs, so that it fitted a selection. The review had the same bound. It could also evict only 4,096, so a long line that was chosen could never be beaten.

**Fix.** An exchange has no bound. One that is too large for a selection is recorded in parts, and the graph after each part is checked first, since replicas check it too.
Long exchanges that lose were already paid for out of a ration, which now counts long evictions as well.

**Cost.** A review holds a whole line in memory while it takes it. An exchange of over 245,760 diffs is refused if the graph between two of its parts has a cycle or passes a bound.

**Tests.** `a_gain_at_the_end_of_any_line_is_taken_and_can_be_beaten`, with lines of 5,000 and 262,154, and `test_gain_after_a_line_of_over_4096_diffs_is_chosen`.
