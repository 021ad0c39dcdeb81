# A library that defines `h` with T gates raised the T count

**Found by** a reading of the fix for [the T gates of definitions](t-count-of-definitions.md).

**How it showed.** With `define h = ry(-pi/4) 0; rz(pi) 0; ry(pi/4) 0`, `mod5_4` went from 40 T gates to 92.

**Cause.** The search, the extractor and the store counted `h` as a Clifford gate, and only the report counted its definition. Turning a `cx` round
added four more after all of them.

**Fix.** The gate set knows what each defined gate is spelt in, and the one count that all four use goes by that. A rule turns a gate round only if it adds
nothing but Clifford gates. With no such rule, the search keeps to the directions that are there, [as it does with none at all](no-rule-to-turn-a-gate.md).

**Cost.** None with the built-in libraries. With that one and 200,000 tries, two-qubit gates and then T gates:

| | Input | Before | After | Before, `--coupling all` | After |
|---|---|---|---|---|---|
| `mod5_4` | 28, 40 | 12, 92 | 26, 28 | 12, 12 | 12, 12 |
| `barenco_tof_4` | 48, 76 | 24, 112 | 30, 48 | 22, 44 | 24, 48 |
| `vbe_adder_3` | 70, 90 | 32, 44 | 32, 44 | 28, 44 | 32, 44 |

If such a library also defines `cx` in reverse, a routed input fails, since turning its gates would add T gates.

**Test.** `a_gate_that_is_defined_with_rotations_does_not_raise_their_count`, seen to fail.
