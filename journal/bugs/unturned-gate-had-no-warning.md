# A subroutine's own `cx` went against the map with no warning

**Found by** a model tester.

**How it showed.** A result kept a `cx` against a one-way map, as its input's subroutine had it. The same gate outside a subroutine is warned of.

**Cause.** The warning looked only at gates on the file's own qubits.

**Fix.** It also looks at where calls put a subroutine's gates, and at conditioned gates. The map's directions stay in force for the other pairs.

Turning such a gate was not built: regraft turns no gate that a routed input has written, anywhere. Nor does `verify` hold a symmetric gate to an order anywhere.

**Tests.** `a_subroutine_or_a_condition_whose_own_cx_go_against_the_map_gets_a_warning`.
