# `verify` refuses a new result with a huge `rzz`

**Found by** a model tester of the last fixes.

**Symptom.** `optimize --rules rz-rx-rzz` exited with 0 on an `rzz` of 2^54. `verify` said that the result adds to an angle so large that its readers round the sum.

**Cause.** [The folding of a huge `rzz`](huge-rzz-is-folded-by-a-rounded-pi.md) made the sum.

**Fix.** That of the folding.

**Test.** `test_the_result_of_a_huge_rzz_verifies_in_a_library_with_a_range`.
