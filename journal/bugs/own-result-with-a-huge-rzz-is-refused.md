# `verify` refuses a new result with a huge `rzz`

**Found by** a model tester of the last fixes.

**Symptom.** `optimize --rules rz-rx-rzz` exited with 0 on an `rzz` of 2^54. `verify` said that the result adds to an angle so large that its readers round the sum.

**Cause.** It seems to be the same step as in [the folding of a huge `rzz`](huge-rzz-is-folded-by-a-rounded-pi.md). `optimize` does not hold its result to that check.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_verify_refuses_a_new_result_with_a_huge_rzz`, which is expected to fail.
