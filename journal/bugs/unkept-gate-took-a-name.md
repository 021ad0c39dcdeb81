# `verify` refused equal results of files with both `x` and `x_custom`

**Found by** a tester of the files, and again by random programs given to e74ece1.

**How it showed.** Exit 1 for a result of e74ece1 whose input defines `x` and `x_custom`, and keeps only the later one.

**Cause.** An own `x` becomes `x_custom`. Today's reader gives each gate [a free name](fences-of-one-text.md) as it is defined, so the later one became `x_custom_custom`. That release let the two share the name.

**Fix.** If the released reading finds that the gate which holds the name is not kept, it reads the file again, and that gate yields. No two gates ever share a name, so nothing unequal can pass.

**Cost.** One more reading of such a file. Of 466 results of random programs, 25 were refused and 5 still are. In those, that release wrote one gate for two that are both kept. Four are equal, since the two had one body.

**A file that keeps both** got no result if one of them was the standard gate up to a phase. Fences are numbered in the order of their standard wording, which had `x` for the input and `x_custom_custom` for the result.
Taking the result's gate for `x` would change how other files are lowered, and their proofs would fail. So a gate that was denied its name keeps its new one in both wordings, and is lowered as before.
Only files whose numbering differed from their result's, and so had no result, are numbered anew. 300 random programs all get results, of which 5 had none, and all of their earlier results get the verdicts that they had.

**Tests.** Two more cases of `released_proofs_of_equal_circuits_verify`, and one of `released_proofs_of_unequal_circuits_are_refused`; `known_issue_a_released_result_that_merged_two_equal_gates_is_refused`, `a_kept_gate_beside_its_custom_namesake_gets_a_result`.
