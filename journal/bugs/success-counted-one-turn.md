# The chance of success counted one turn of a loop

**Found by** a model tester.

**How it showed.** It was 0.98 where 100 gates give 0.37.

**Cause.** It was summed over the gates as they are written.

**Fix.** It uses the same walk as `two_qubit_executed`.

**Tests.** `test_the_estimated_success_counts_each_turn_of_a_loop`.
