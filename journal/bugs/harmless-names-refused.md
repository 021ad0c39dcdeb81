# Harmless names were refused

**Found by** a tester of the reader's fixes.

**How it showed.** Files that e74ece1 handled were refused: a Braket file with its own `cnot` in a loop, pytket's register `sx` beside a conditioned `sx`, and parameters called `exp` or `sin`.

**Cause.** The check for clashes refused more than what a result cannot hold.

**Fix.** Beside an own `cnot`, the library's gate is written `ctrl @ x`. A value may have the name of a gate that the file itself calls, and that of a function which
the result cannot need. A global `tau` is still refused, since readers differ on its value, and so is a kept gate with another of Braket's names that the result needs.

**Cost.** A file with such a name is scanned once more.

**Tests.** `an_own_gate_may_have_brakets_name_for_a_gate_of_the_library`, `a_value_may_have_the_name_of_a_gate`, `a_value_may_have_the_name_of_a_function_that_is_not_needed`.
