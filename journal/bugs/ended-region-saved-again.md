# An ended region confirmed diffs again

**Found by** a model tester.

**How it showed.** Two replicas were cut off while a region was halted, and came back as the other three were cut off. `store save` then answered `saved` where it had answered `ended`, and the final result lacked those diffs.

**Cause.** A halt is a note in the log. The group's successor began from the two that lacked it.

**Fix.** A node refuses diffs for a region that control has retired, if its seats have moved. Control's word reaches every new holder with its seat.

**A second fix.** A successor that began after the halt, and before control retired the region, took diffs until then. That needs a cut or a result that takes longer than a repair, as when the job's files are away. So an owner now ends a round or a circuit with `Conclude`, which names the generations that it has gathered. Control refuses that if one of the regions has a later successor, and the next owner gathers again. A check by the owner just before would have left a gap, and a separate command to retire the regions would have cost a round trip.

**Cost.** Such a circuit gets a new owner. Each ending has about 20 bytes more for each region.

**Left.** A postponed circuit's regions are retired too, so late gain cannot be carried into one whose seats have moved, and the result is then marked.

**Tests.** `a_region_that_has_ended_confirms_no_diff_in_a_successor_that_missed_its_halt` and `a_result_has_the_diffs_of_a_successor_that_began_after_its_region_was_gathered` (scripted).
