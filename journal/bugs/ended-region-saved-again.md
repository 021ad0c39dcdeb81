# An ended region confirmed diffs again

**Found by** a model tester.

**How it showed.** Two replicas were cut off while a region was halted, and came back as the other three were cut off. `store save` then answered `saved` where it had answered `ended`, and the final result lacked those diffs.

**Cause.** A halt is a note in the log. The group's successor began from the two that lacked it.

**Fix.** A node refuses diffs for a region that control has retired, if its seats have moved. Control's word reaches every new holder with its seat.

**Left.** A successor that begins after the halt and before control retires the region takes diffs until then. That needs a cut or a result that takes longer than a repair. A postponed circuit's regions are retired too, so late gain cannot be carried into one whose seats have moved, and the result is then marked.

**Test.** `a_region_that_has_ended_confirms_no_diff_in_a_successor_that_missed_its_halt` (scripted).
