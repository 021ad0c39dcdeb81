# A pass cancelled the flags of a code whose readout was the user's own instruction

**Found by** a tester (testers are models). [The fix for files](syndromes-not-recognised.md) did not reach the passes.

**Cause.** A pass sends each kept operation as a `delay`, after a plain measurement or reset for each that it contains. So `h; measure` in an instruction looked like a measurement in Z,
and an own gate looked like no gate. A flag then seemed to read out nothing. A reset in an instruction with no bits was not sent at all.

**Fix.** The program takes whatever is in a `box` to have gates of its own. Both passes now box a measurement or a reset that is inside another operation, and the `delay` of any operation that has gates.
An operation with bits and no definition may measure in any basis, unless it is a `Measure`.

**Cost.** `initialize` now counts as the reset that it begins with, so a Clifford circuit between it and its measurements is held, as it is after `reset`.

**Tests.** `python/tests/test_syndromes.py`.
