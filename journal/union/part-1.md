# Circuits, OpenQASM, rules and Python

## What was ported, and how

The release's changes to `circuit` and `rules` were applied by hand to the fleet line's layout, where OpenQASM is the crate `qasm`.

| Part | Base | Change |
|---|---|---|
| Eras, `relocate`, `audit`, native calls, kept calls | Release | `read_sliced_as_in` reads a huge file in any era. |
| Preambles and the wording of results | Release | The fleet line's definitions from `U` stay, for `rzz`, `rxx`, `ecr` and more one-qubit gates. |
| Joining split statements | Release | It goes a slice at a time. In a packed circuit it looks 2²⁰ gates ahead, and past that leaves the parts apart. |
| Reading in pieces on all cores | Fleet line | A piece now hands back all that its calls say of the file's readers, and keeps the first era's nameless gates. |
| Syndromes, `outside_swaps` | Release | On `Gates`. Only a circuit with more wires than gates is listed. |
| `Extent` | Fleet line | |
| Frames 5 and 6, the library `rz-rx-cz` | The release's bytes | A frame of a Qibo file has the new dialect code 4. |
| Lemmas | Made anew | Five of the release's eleven needs for `rx` were added. The other six were there under other names. A proof carries its lemmas, and a rewrites file finds them by their gates; `the_proof_and_the_rewrites_of_a_release_with_other_lemmas_still_hold` shows both. |
| The Qiskit pass | Release | The libraries with `rzz` and `rxx` are chosen only if the target takes each angle that they write. The move to qubits of lower error comes after the last check, which is then made again. |
| The pytket pass | The fleet line's listing, and the release's maps | |

**Dropped:** the fleet line's `in_gates`, `renamed`, `writer/own_gates.rs`, `join_controls` and its token parser for kept statements, and the Qiskit pass's own writing of `rx` as `r`, which the last check does.

**One default of the fleet line changed.** A file in `rx`, `cz` and `rzz` with no `sx` got a library that writes `sx`, which is [the release's bug](../bugs/rx-device-got-sx.md) again. It now gets `rz-rx-rzz`.

## The seven tests of the fleet line that failed on the release's logic

| Test | Verdict |
|---|---|
| `a_barrier_in_a_gate_stays_in_one_for_braket` | [A bug of the release](../bugs/results-with-no-include-were-invalid.md), mended. The test is unchanged. |
| `a_result_in_openqasm_2_has_an_include_only_if_braket_cannot_read_its_input` | A second bug there, mended. Its case `CX` now expects no include, as in the release. |
| `kept_gates_that_are_made_of_u_need_no_include` | The release had no `ecr` from `U` in OpenQASM 3. The fleet line's is kept, and the test is unchanged. |
| `a_kept_standard_gate_that_is_defined_from_u_needs_no_include` | The same. Both lines had a test of this name, so this one is now `…_keeps_its_definition`. |
| `known_issue_a_modified_standard_gate_from_u_in_a_block_gets_an_include` | The release had fixed it. It is a plain test now. |
| `a_cx_that_is_defined_from_u_keeps_its_name` | Its mechanism is dropped. PennyLane refuses that result, as it does the release's, and two tests expect that. |
| `a_cat_state_needs_no_reset` | The release holds the whole cat state, so one case expects 3 gates and not 2. The release's test is taken. |

## The lines that the release added and the union lacks

There were 247, and all were read. They are renamed types, passes that now go by slices, `Extent`'s other callback, and tests that changed with them. One choice was missing, that of the library above.

## Mended

[The order of values](../bugs/values-changed-places.md), [Qibo's `cu3`](../bugs/qibos-cu3-changed.md), [`rzz` in PennyLane and the added include](../bugs/pennylane-misplaced-an-rzz.md),
and [flags in the passes](../bugs/passes-cancelled-flags.md).

## What was run

Each new or changed test passed 20 times, bar `test_fetch_keeps_placed_rzz_with_its_inputs_too`, which was run only a few times. No test joins a packed circuit of over 2²⁰ gates.
The tests of the passes also pass on Qiskit 2.3.0 and pytket 2.8.0. The new Python tests of Qibo, of values, of the include and of flags fail on `bfebd4b7`, bar the case of a readout with a reset.

## Changelog

- A result declares its bits, constants and variables in the order of its input, so Microsoft's QDK returns them in the same places.
- In a file from Qibo, `cu3` stays as it is written.
- No include is added that would declare a name of the file again. PennyLane refuses a result with `rzz` or `rxx` that it would misread.
- A file in `U` alone gets no include for a library with `ecr`, `rzz`, `rxx`, `t` or `s`.
- Two kinds of result with no include were invalid: one with a barrier on a repeated qubit in a gate, and OpenQASM 2 with a conditioned standard gate that the file defines.
- The passes keep a code's flags when the user's own instruction prepares or measures them.
- The Qiskit pass takes targets with `rzz`, `rxx`, `r`, or `rx` and `cz`, and uses `rzz` beside `cz`. With a free layout it ends on the qubits of lowest error.
- Python has `submit`, `jobs`, `Job`, `verify_batch`, `regraft.pytket.optimize` and the option `max_depth`.

## Upgrade steps

- Optimise again each file from Qibo that has `cu3`, and each program with no `output` that you run in QDK. Their earlier results may be wrong there, and still verify.
- A circuit with `rzz` or `rxx` now gets a library that has it, and its angles are folded into 0 to π/2. For the earlier gates give `--rules rz-sx-x-cz`, `rz-rx-cz` or `h-x-rz-cx`, or `rules=` to a pass.
- With `target=` and `layout="free"`, the Qiskit pass may end on other qubits than before. To stop that, give the target's pairs as `coupling`.
- With `target=`, `rules=None` and `coupling="auto"` now leave the choice to the target. Give `rules="auto"` or `coupling="input"` to override it.
- A Clifford circuit that begins with Qiskit's `initialize` and ends in measurements is now held, as one that begins with `reset` is. Give `syndromes="free"`.

## Open

| Bug | Test |
|---|---|
| A constant that a kept gate needs moves above a computed variable, so QDK returns those two in another order. Declare the constant first. | `known_issue_a_constant_that_a_kept_gate_needs_moves_above_a_computed_variable` |
| A result of an earlier release with its values reordered, or with Qibo's `cu3` lowered, still verifies. | `released_results_of_quantinuum_files_and_of_those_with_no_version_verify` has one that does |
| Only read, and not seen: `lowered` in the client's `remote/check.rs` picks the era by misread calls alone. For an imported job with bits after variables, and a proof in other gates than the search's, it may pick today's and refuse the result. | None |
| PennyLane refuses the result of a `cx` or `cp` that the file defines from `U`. | `known_issue_pennylane_cannot_read_the_result_of_a_cx_that_is_defined_from_u`, the same for `cp`, `test_known_issue_pennylane_refuses_the_result_of_a_cx_from_u` |
| PennyLane refuses a result with no include in `ecr`, `rzz` or `rxx` on a register. | `test_known_issue_pennylane_refuses_a_librarys_ecr` |
| PyZX refuses the result of Braket's export. | `known_issue_pyzx_cannot_read_the_result_of_brakets_export` |
| A job of 0.2.0 with a swap on every pair needs its inputs. | `known_issue_a_job_of_0_2_0_with_a_swap_on_every_pair_needs_its_inputs` |

The release's other known issues in `python/tests` still fail as expected, bar the two in `tests-1.tsv` that are now plain tests.
