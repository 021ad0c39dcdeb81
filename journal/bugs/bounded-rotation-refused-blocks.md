# A target whose rotation is bounded refused blocks

**Found by** a model tester. On a target with `rz`, `rx` and an `rzz` from 0 to pi/2, a `cx` in a condition was refused.

**Cause.** The templates that fit a block to a target leave out gates whose angles are bounded.

**Fix.** A gate on two qubits with no template is opened down to `cx`, which is written with one rotation by pi/2 and checked by its matrix.

**Test.** `test_a_block_is_written_in_a_rotation_whose_angles_are_bounded`, which fails without the fix.
