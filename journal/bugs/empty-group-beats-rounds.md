# An empty selection became a cut circuit's best

**Found by** a tester of the core. After `store save` of an empty selection in the own group of a circuit that was cut from the start, `store best` gave
0 gates as fresh, and `fetch` failed for good.

**Cause.** That group has no gates, so the selection is valid there. Readers let it compete with the rounds, which is right only for an uncut circuit that has moved.

**Fix.** It competes only under the plan of such a move. That also mends a job in which one is saved already. Every other group holds the gates
that it stands for, so no valid record there can misstate the best.

**Cost.** None.

**Test.** `a_selection_in_the_empty_group_of_a_cut_circuit_is_not_its_best` (job).
