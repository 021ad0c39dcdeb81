# A closed group confirmed diffs that could never be chosen

**Found by** a reading of the fix for [closing before extraction](closed-before-extraction.md). A paused worker, or `store save`, got `saved` after a job's end, and no result ever had that gain.

**Cause.** A closure ended selections but not diffs. A diff could also be saved between the last weighing and the closure.

**Fix.** The end has two steps. A *halt* ends the diffs: one is confirmed only if a majority held it before they held the halt, which each acknowledgement tells. The client then waits
until a steward has weighed all that a halted majority holds, and closes. A later diff is refused, and `store save` says `ended`. Groups of `store create` never halt.

**What lost.** Reopening the group would beat a final result. Refusing diffs only after the closure leaves the gap before it. A halt in memory is forgotten by a replica that restarts.

**Cost.** One more save for each group at a job's end, and a new kind of note. A diff that was confirmed earlier also gets `ended` if it is sent again, since a replica cannot tell it from one that came just too late.

**Tests.** `a_diff_that_comes_after_its_group_has_closed_is_not_saved` and `a_replica_that_has_not_halted_is_no_witness_for_a_closure` (job); `a_halted_group_confirms_no_diff_but_still_selects` and
`a_replica_that_has_missed_the_halt_confirms_no_diff` (sim); `a_diff_that_comes_after_its_jobs_end_is_not_confirmed` (regraft).
