# The Qiskit pass's result took minutes to bind

**Found by** a tester of the clients.

**How it showed.** An ansatz of `u` gates with 2,700 parameters binds in 0.01 s. Its result took 88 s. At 12,300, pickling the result needed over 4 GB.

**Cause.** `p`, `u` and `cp` leave their parameters in the global phase, which had a term for each. Qiskit rebuilds that sum for each parameter that it binds, in quadratic time.

**Fix.** Parameters with one factor are summed in sorted groups of eight, so the phase has an eighth of the terms. The gates and the matrix are as before. Seconds to bind, with Qiskit 2.6.3:

| Circuit | Parameters | Before | After |
|---|---:|---:|---:|
| `u` ansatz | 1,200 | 9.3 | 0.3 |
| `u` ansatz | 2,700 | 88 | 2.7 |
| `cp` ladder | 1,770 | 72 | 2.1 |

**Cost.** Composing `z_feature_map(300)`'s result with its inverse and binding takes 0.3 s in place of 0.04 s.

**What failed.** Qiskit's simplifier stalls on most other shapes: one group for each factor, a sum nested to the right, a tree made by `subs`, groups with a factor of 1,
and unsorted groups once the circuit is composed with its inverse. A tree of first powers was too slow at 2,400 parameters.

**Still open.** Binding is still cubic in the end, and terms that are not linear, or whose factor is 1 or unique, gain nothing. As before, `compose` can stall on two results, QPY cannot read back a phase of
1,500 parameters, and pickling takes much memory. The phase cannot move into the built-in libraries' gates, whose determinants are constant. `p` or `GlobalPhaseGate` could hold it, but a device may lack them.

**Tests.** `test_a_phase_of_thousands_of_parameters_is_quickly_bound`, `test_a_phase_of_many_kinds_of_term_keeps_its_value` and
`test_known_issue_the_global_phase_gathers_every_parameter`, in `python/tests/test_libraries.py`.
