# Random circuits were held whole as codes

**Found by** a model tester.

**How it showed.** 21 of 24 circuits with rotations, swaps and a few measurements gained nothing.

**Cause.** One qubit that checked a parity by chance, and one swap, made a circuit a routed code.

**Fix.** Some ancilla must do nothing else, or the ancillas must check parities regularly. [Routed codes](../routed-codes.md) has the signs that were tried, and what is left: 8 of 400.

**Test.** `a_swap_spreads_nothing_where_a_qubit_with_other_work_checks_a_parity_by_chance`.
