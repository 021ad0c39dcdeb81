# Pieces that did not fit the memory blamed the time

**Found by** a model tester of the clients.

**Symptom.** A local run of 4.7 million gates in 1,050 MiB ended after seconds with the bare input, exit code 0 and no `fault`, and said that time had run out.

**Cause.** The failures of pieces were only logged, whatever their cause.

**Fix.** If all pieces fail, the circuit has that fault, and the exit code is 1.

**Test.** `test_pieces_that_do_not_fit_are_a_fault`.
