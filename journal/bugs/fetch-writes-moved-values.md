# `fetch` writes a result whose values 0.3.0 has moved

**Found by** a model, by reading, after [`verify` had learnt to refuse those](verify-accepted-early-wrong-results.md).

**Symptom.** 0.3.0 runs a job on a program that declares a `bool` before a `bit`. After the upgrade `fetch` writes its result and exits with 0, and `verify` refuses that file, since QDK would return its values in another order.

**Cause.** Not traced. `verify` sees the fault by comparing two texts, and an imported job does not have its input's.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_fetch_writes_a_result_whose_values_0_3_0_has_moved`, which is expected to fail.
