# A night with some other options still forgets earlier gain

**Found by** a model tester of [the fix for other options](other-options-forgot-earlier-gain.md).

**Symptom.** Tuesday ran `--from` Monday with `--zero all` or `--keep-gates ccx`, and Wednesday, with Monday's options, started worse than Monday had ended. So it did if Monday had a free layout and Tuesday searched without one. A Tuesday with another library keeps the gain.

**Cause.** By reading: gain is withheld only between equal roots, which kept gates change. A result under zeros meets the earlier claim by its count, but cannot be carried back. For a layout, the longest earlier proof of that name is taken, even one with no layout.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_night_with_zeros_or_kept_gates_forgets_earlier_gain`, `known_issue_a_searched_night_with_no_free_layout_forgets_the_layout`, which are expected to fail.
