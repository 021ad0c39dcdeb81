# Huge angles in formulas and definitions are rounded otherwise

**Found by** a model tester of huge angles.

**Symptom.** `rz(1e17/3*sqrt(2))` comes back as `rz(1e17*sqrt(2)/3)`, which a reader rounds to another float. `rz(1e17*log(-b-1))` takes in a `t`. A kept `cu(0.5,1e17,0.3,0.2)` in OpenQASM 2 gets a definition that adds to the angle. A file's own gate that [subtracts two huge arguments](frequency-passed-for-a-huge-angle.md) gets their exact difference. All are exactly equal to their inputs, so `verify` accepts them.

**Cause.** By reading: a product is written in a canonical order. A formula's size is judged by one sample, with a number from 0 to 1 for each parameter, and here that is not a number. A definition is written once for all calls.

**An attempt.** Keeping every call with a huge coefficient as it is written mended the second case. It also stopped large multiples of a symbol from merging, and was undone.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_huge_product_is_written_in_another_order`, `known_issue_a_huge_formula_with_no_sample_value_swallows_its_neighbour`, `known_issue_the_definition_of_a_kept_cu_adds_to_its_huge_angle`, `known_issue_an_own_gate_subtracts_huge_arguments_exactly`, which are expected to fail.
