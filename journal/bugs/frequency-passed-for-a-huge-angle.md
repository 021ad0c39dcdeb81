# A frequency passed for a huge angle

**Found by** a model tester who read the fix for huge angles, and by two tests of limits that the fix had broken.

**Symptom.** `ev(2*pi*5e9,1e-11)`, a file's own gate whose only angle is the product, was kept as a fence. It gained nothing, and `--layout free` failed on it. A limit that only its body passes was no longer seen.

**Cause.** Any call with an argument above 2^33 was kept as written, whatever the argument meant.

**Fix.** A file's own gate is opened again, and the calls in its body are judged. So a body that takes the difference of two huge arguments gets the exact one, as in 0.4.0, where other readers get a rounded one.

**Test.** `test_a_frequency_in_a_files_own_gate_is_no_huge_angle`.
