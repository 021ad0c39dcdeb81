# A region that has ended confirms diffs again

**Found by** a model tester that kept a ledger of confirmed diffs under faults.

**Symptom.** Two replicas were cut off while a region was halted, and came back as the other three were cut off. After `--repair-after`, `store save` answered `saved` where it had answered `ended`. The final result kept 40 gates for 20, and was neither `stale` nor `incomplete`. 0.4.0 does the same.

**Cause.** By reading: the halt is only a note in the log. Control begins a retired region anew from survivors that lack that note, and no host refuses a diff for a retired region.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_an_ended_region_saves_again`, which is expected to fail.
