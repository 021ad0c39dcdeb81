# `verify` refused right results of `e74ece1` for files with no include

**Found by** a tester of the files.

**How it showed.** Exit 2 if the input defines a gate after calling Braket's, or hides a global name in an `if` or a `box`. Exit 1 if it has its own `sx` and its own `sx_custom`.

**Cause.** The names that Braket resolves in its own way were refused by every reading, though `e74ece1` wrote most such results with `stdgates.inc`, where only the specification counts.
And the released reading gave `sx` the name `sx_custom`, which that release had left to the file's own gate.

**Fix.** The released reading takes such a file for a standard one, and gives an alias no name that the file has. A hidden name that no later statement has is refused only in an input for `optimize`.
`verify` also tries the released reading if the input is refused, if the frames differ, and for a bridge.

**Cost.** Those refusals take a second reading. A Braket result that itself has such a name still gets exit 2, since Braket and the specification differ on what it means.

**Tests.** Four more cases of `released_proofs_of_equal_circuits_verify` and `released_proofs_of_unequal_circuits_are_refused`. `283f760` refuses the three equal ones.
