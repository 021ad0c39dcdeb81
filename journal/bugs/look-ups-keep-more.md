# Table look-ups keep more gates than with 0.3.0

**Found by** a model, in [the comparison with 0.3.0](../against-0.3.0.md).

**Symptom.** On one batch they kept 1.1% more two-qubit gates, and were worse in all three long runs. On another they kept 0.3% fewer.

**Cause.** Not found.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None. It takes minutes of many cores, and is near the noise.
