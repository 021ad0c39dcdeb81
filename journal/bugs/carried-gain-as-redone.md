# Carried gain was reported as redone

Found by the testers of jobs and nights (testers are models). A job with no search thread reported all its carried gain as `saved` and `redone`.

**Cause.** Stewards count the carried diffs among the saved ones. The client took that gain off the chosen gain alone, so the difference looked lost.

**Fix.** It is taken off the saved gain, once the rest has been shared out. No cost is known.

**Test.** `test_carried_gain_is_neither_saved_nor_redone`.
