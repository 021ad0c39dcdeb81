# A free layout doubled gates that needed no swap

**Found by** the tester of leads.

**How it showed.** 21 `rzz` in a chain with shuffled numbers came back as 42 `cx` on a line.

**Cause.** A placed circuit had no baseline in the file's own gates, since placing takes swaps out and reorders the lowered ones.

**Fix.** A block of layout may now route the input itself, gate for gate. If the usual placement has no fewer two-qubit gates than the file, backtracking looks for a layout that respects every direction. The file's text, renamed by that, is the placed circuit's baseline, and the usual rule decides between it and the search's best. The passes move their own operations.

**Failed attempt.** The first fix missed `fetch --inputs`, which made the placed circuit anew without its baseline. `test_fetch_keeps_placed_rzz_with_its_inputs_too` shows that.

**Left.** With even one swap the circuit still comes back in `cx`. A move's position counts lowered gates, and an unchanged result is lowered otherwise than a searched one, so one block cannot serve both.

**Tests.** `test_a_free_layout_keeps_rzz_that_need_no_swap`, `test_the_passes_keep_rzz_that_need_no_swap`, `test_known_issue_a_free_layout_doubles_rzz_that_need_a_swap`.
