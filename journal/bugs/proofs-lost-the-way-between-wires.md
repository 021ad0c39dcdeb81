# Proofs lost the way between two wires

**Who found it.** The model that built [the lean lap](../lean-laps.md), in its logs.

**How it showed.** A proof of sweeps or of a new route seemed to pass its limit of two million steps, and the gain was dropped. In a new trace that happened to a region of only 1,790 `cx` on 156 qubits, for 254 `cx`.

**A wrong guess.** The proofs were thought too long, and to need instalments. But any proof that fails is reported with the steps of its limit. In 24 proofs of sweeps over shallow slices, none took over 360,000 steps, and seven failed as `Disjoint`.

**Cause.** The Clifford prover makes a new gate beside a path of gates that joins its two wires. In a wide and shallow region one path may be all there is, and its gates can cancel before the new one is due.
One slice was proved with one result of its sweeps, and not with another. The other failures may be of slices that were in pieces to begin with. I did not see the error of the traced region itself.

The same mistake stood in a course of sweeps. If its first result left a qubit without gates, a new route through that qubit was dropped. I saw that only in a case made for it.

**Fix.** Such a proof is written again, behind idle pairs that keep all wires joined. That also serves the scout and `periods`. It may be what [lost the gain of that stage](periods-stopped-at-a-loss.md) once, but nothing shows it.
The first result of a course keeps idle pairs too.

**Cost.** A proof that meets this is written twice. A first result has two more `cx` for each wire that would have come apart, until the second replaces it.

No proof of a lap failed in three traced runs on 150,000 to 160,000 gates afterwards. A proof that really is too long is still dropped. The longest that I saw had 785,000 steps.

**Tests.** `wires_are_joined_anew_after_the_gates_that_joined_them_have_cancelled` and `a_new_route_may_lead_through_a_qubit_that_the_first_sweeps_had_no_use_for`
