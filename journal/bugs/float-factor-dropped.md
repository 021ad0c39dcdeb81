# A kept Braket gate passed an integer to a copied one

**Found by** a tester of the files.

**How it showed.** `inner(3.0*t)` in a kept gate was written `inner(3*angle_0)`. The copied `inner` divided it as an integer, and Braket gave a probability of 0.770 for 0.535.

**Cause.** The [earlier fix](kept-gate-divided-integers.md) made floats only where the call itself divides. A copied gate cannot be given them in its own text.

**Fix.** A call of a copied gate gets floats too, unless that gate uses `%`, which Braket takes of integers only.

**Not done.** Numbers do not remember whether they were written as integers, so a copied gate with both `%` and `/` still gets `3*angle_0`.

**Test.** `a_kept_definition_passes_floats_to_a_copied_one_unless_that_takes_a_remainder`.
