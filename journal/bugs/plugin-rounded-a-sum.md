# The plugin rounded a sum of angles away

**Found by** a model tester. Two `rz` that sum to 8e-6 across two `cz` were dropped by Qiskit's stage. The plugin built on that, and was off by 3.4e-6 with no warning.

**Cause.** The plugin looked only at the input, and there at single angles and single pairs.

**Options.** Comparing the matrices needs a narrow circuit. Judging each circuit that the stage has on the way is not enough alone, since `CommutativeCancellation` adds up and drops in one step.

**Fix.** `python/regraft/_qiskit_rounding.py` judges each circuit on the way, and also each sum of rotations that can meet by Qiskit's own commutation check. It still predicts what the stage does, and proves nothing.

**Cost.** Where Qiskit's stage is better, it runs once more and is judged after each pass that changes the circuit. That was not timed. A long run of commuting rotations can hold a small sum by chance, and then the plugin warns and keeps its own result.

**Test.** `test_the_plugin_rounds_no_sum_of_angles_away`, which fails without the fix.

**A second model tester** found sums of up to 1.25e-4 still dropped: Qiskit divides a sum by 4 pi before it compares that with 1e-5. The plugin now does too, and the test has such a sum.
