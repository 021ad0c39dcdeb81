# Codes lost their flags or their distance

The tester of files found the first three cases, and the tester of leads showed the fourth. Both are models. Each gave exit 0 and a valid proof.

| Case | Cause | Fix |
|---|---|---|
| A subroutine resets each ancilla | A call that may reset was taken to reset every qubit that it fences, which dropped their unmeasured gates. | A block or a call is a sign of a reset, and drops nothing. |
| Stim's `mx` in OpenQASM 3 | The `h` inside the subroutine was not seen, so the ancilla seemed to read out nothing. | A block or a call may have turned the qubit, at either end of its stretch. |
| One `rx` on a data qubit before the round | A rotation about the first gate's axis shows only at the next axis, and was dated there: between two gates with the ancilla, as in phase estimation. | A rotation is dated as early as it can have been. |
| A routed distance-5 surface code fell below distance 4 | Only the ancillas' gates were held, and not all of those. Swaps of data spread faults too. | [Blocks](../syndrome-extraction.md#cat-states-and-blocks) are taken for what they come to. If a swap touches a check's wires, all gates on those wires are held, and on those that swaps join to them. |

Blocks and a sign for cat states also hold an unreset cat state, and one round in `iswap` or in two `rzz`.

Steane's and the distance-3 surface code, in one round and three, with and without rotated data, routed by Qiskit on a 5 by 5 grid at levels 0 to 3
in `cz` and `ecr`: 30 of 64 were held whole, and now all are.

## Cost

Ten QASMBench circuits end as before, `ipea_n2` at 7 of 30. Of seven that were routed at level 2, six end as before. `shor_n5` reuses a qubit whose
first stretch is Clifford, so all its 40 gates are held, for 5 before, and it ends at 40, not 28 (200k tries).

Holding everything that any gate joins to a check would be simpler, but would also hold the logical gates of unrouted codes. Not built.
A reset alone does not spread, or any routed circuit that resets its qubits first could lose all its gain.

## Tests

In `circuit/tests/syndromes.rs`: `a_subroutine_may_reset_prepare_or_measure_in_any_basis`, `a_rotation_of_the_data_before_a_check_does_not_free_it`,
`a_routed_code_is_held_whole`, and the three new ones that end in `needs_no_reset`.

## Circuits that are no code

A tester then found that one reused qubit and one swap held a whole circuit of arbitrary rotations. Swaps now spread the hold only if the pass that follows them finds an ancilla that may check a parity:
one with two gates by one axis in a Clifford stretch, or with three.

| Gates held | Before | After |
|---|--:|--:|
| 288 codes: the distance-3 surface, Steane's and the repetition code, in one round and three, with and without resets and rotated data, routed by Qiskit at levels 0 to 3 in `cz`, `ecr` and `iswap` | 42,120 | 42,120 |
| 48 random circuits with swaps and early measurements, and 4,059 two-qubit gates | 1,439 | 207 |

Two of those 48 still count as codes, where 17 did. Asking for two checks might free them, but a repetition code on two qubits has one. Test: `a_swap_spreads_nothing_where_no_qubit_checks_a_parity`.
