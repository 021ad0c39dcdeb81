# Huge angles of 0.4.0 get false causes

**Found by** a model tester of the last fixes.

**Symptom.** Of 38 seeded files with huge angles that ran across the upgrade, 9 ended stale at their input's count, with "every copy of a better result that was reported is lost". Nothing was lost. And `verify` refuses a result of 0.4.0 that merged `rxx(2^60)` with `rxx(0.11)`, which is right, but speaks of other registers or another input.

**Cause.** Not traced. Eleven of the 38 are refused as finished results too, most for a rounded sum.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None.
