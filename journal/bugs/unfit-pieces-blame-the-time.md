# Pieces that do not fit the memory blame the time

**Found by** a model tester of the clients.

**Symptom.** A local run of 4.7 million gates in 1,050 MiB ended after seconds with the bare input, exit code 0 and no `fault`, and said that time had run out. A whole circuit gets exit code 1 for the same lack.

**Cause.** By reading: the failures of pieces are only logged, whatever their cause.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_pieces_that_do_not_fit_blame_the_time`, which is expected to fail.
