# A placed input was reported with no new pairs

Found by the tester of nights (testers are models). The report had `new_qubit_pairs` 0 where `verify` counted 2.

**Cause.** When the input is written in place of a worse result, the count was a constant 0. That is wrong once the input has been placed.

**Fix.** A placed input has its pairs counted like any result. No cost is known.

**Test.** `test_a_placed_input_is_reported_with_its_new_pairs`.
