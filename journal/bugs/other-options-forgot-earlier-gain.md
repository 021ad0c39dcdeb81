# A night with other options forgot earlier gain

**Found by** a model tester.

**How it showed.** After one night in pieces, or with another library, map or layout, the next night had lost the gain of the one before.

**Cause.** A proof that a run could not use counted as carried, and so did one of which little held.

**Fix.** Such a proof stays named in the folder. So does one of the very same circuit, until a result is as cheap as its own.

**Cost.** After a lasting change of options, each circuit's last proof from before it stays named, and is read each night. Deleting it ends that.

**Tests.** `test_gain_survives_a_night_with_other_options`, `test_a_free_layout_survives_a_night_without_one`.
