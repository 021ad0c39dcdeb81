# Two kinds of right result of 0.4.0 are refused

**Found by** a model tester of the fixes for [huge angles](huge-angles-still-merged.md) and [own results](own-results-were-refused.md).

**Symptom.** 0.4.0 merged `rz(6e9); rz(6e9)`, which is right since a float doubles exactly. It also optimised a Braket subroutine beside a Toffoli gate under `--keep-gates ccz`. `verify` then refused both results, and `fetch` of such a finished job failed after an upgrade.

**Cause.** By reading: `verify` asks only the input whether it has a huge angle, before it reads a result as 0.4.0 did. Such a subroutine stayed as written, and the older reading is allowed only if the same blocks are kept.

**Fix.** The rule for Braket's subroutines is undone. The doubled angle is [open](../../README.md#known-issues).

**Test.** `test_a_released_braket_result_with_a_kept_ccz_verifies`, and `known_issue_a_released_result_that_doubled_a_large_angle_is_refused`, which is expected to fail.
