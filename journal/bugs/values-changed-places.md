# A result returned its values in another order

**Found by** a tester (testers are models).

**How it showed.** `bool failed; bit seen;` came back as `bit seen; bool failed;`, and `verify` agreed. A program with no `output` returns all its global values,
and Microsoft's QDK returns them as a tuple. Running QDK 1.35 showed that constants are in that tuple too, and a result had those first of all.

**Cause.** Constants and registers were written at the top, and variables at their fences.

**Fix.** Bits that follow a variable are declared by a fence, and so is a constant that follows classical code. Bits that come before a constant at the top are declared among the constants.
The order is then part of the graph or of the frame, so `verify` holds a result to it with no new check.
If a kept gate definition names a constant that is a fence, that fence holds every qubit, and the definition is written after it.

**A first fix** put all constants of such a file at the top, with the variables that could go there. One whose first value is computed cannot, so the constant passed it.
Splitting that variable into a declaration and an assignment would fail for arrays, and putting the constant's value into the definition needs a cast that few readers take.

**Options.** A list in the frame that tells the writer where to declare each register would have changed no graph. But rewrites may order a measurement before the variable that its bits must follow, and then there is no such place.
A new era was not needed. No file that this touches is read otherwise by the second era than by `bfebd4b7`, so the proofs of that release verify in the second.

**Left.** A result that an earlier release reordered still verifies.

**Tests.** `crates/qasm/tests/values.rs`, `test_verify_refuses_a_result_that_returns_its_values_in_another_order`.
