# `verify` refused right results of earlier releases

A known cost of [one reading](../one-reading.md), whose test had come to demand the refusal.

**How it showed.** Nine of 15 odd files that `e74ece1` optimised rightly got exit 1 or 2, such as one with `bit z; z q;`.

**Cause.** A proof starts from the gates and fences that its release lowered the input to. Today's differ for those files.

**Fix.** `verify` and `explain` also try the [eras](../one-reading.md#eras) that the proof's version allows.

**Cost.** A proof of another input is refused after two or three readings, not one.

**Still open.** Three results that no release since `e74ece1` has accepted. Each has the form of a wrong one in `tests/local/reading/unequal`, and is right only
by its values: a loop has only even numbers, a condition is never true, or two gates of one name have equal bodies.

**Tests.** `released_proofs_of_equal_circuits_verify` has all 15 again, and the three expected failures are back.
