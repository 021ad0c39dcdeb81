# `optimize --force` without control replaced a cheaper result

**Found by** a model tester.

**Symptom.** Three of five nodes died during the run. The folder's 304 `cx` became the bare input's 803, with exit code 1. `fetch --force` kept the cheaper file in the same fault, as the manual says.

**Cause.** `optimize` always passed on control's last word, so its result never counted as partial.

**Fix.** It counts as partial while control is silent.

**Test.** `test_force_replaces_no_cheaper_result_while_control_is_away`.
