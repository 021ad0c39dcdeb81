# `verify` refuses a right result of 0.4.0 with a huge `u3`

**Found by** a model tester of the last fixes.

**Symptom.** 0.4.0's result for `u3(1e10,0.5,0.3)` adds nothing to the large angle. `verify` said that its fences are not the input's.

**Cause.** The input is now read with a fence at such a gate, whichever release made the proof.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** None.
