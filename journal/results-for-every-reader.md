# Whatever read the input reads the result

**The problem.** A result was written for one presumed tool, and `verify` cannot see how another reads it. PennyLane refused an added include and `cnot`, Braket's bit strings
grew, and PyZX read `rz(pi/2+0.3)` as 0.8π with no error.

**How it was measured.** `python/tests/readers.py` has nine readers give each file's qubits and gate matrices, and compares the images of one random state. It does not compare
measurements or conditioned gates. The 111 inputs were 8 from QASMBench, 13 earlier problem files, and 90 seeded ones: exports of six tools and random files with no include.

| Reader | Inputs that it reads | Same at `d82d189` | Same at `69a72187` |
|---|---:|---:|---:|
| Qiskit 2.6: version 2, strict and legacy; version 3 | 14, 43, 25 | 14, 42, 25 | 14, 42, 25 |
| pytket 2.18 | 50 | 50 | 50 |
| Cirq 1.7 | 58 | 58 | 58 |
| Braket: circuits, and the simulator | 22, 22 | 21, 21 | 21, 21 |
| PennyLane | 18 | 0 | 18 |
| PyZX 0.10 | 78 | 49 | 76 |

Four of the five misses are one OpenQASM 2 file that redefines `rz`: Qiskit's legacy mode and PyZX misread that input, and Braket has no `qelib1.inc` for its result. The fifth is
Braket's export, below. Of the 21 small cases in `test_readers.py`, 18 failed with `d82d189`. All 111 of its results still verify: lowering is unchanged, and a new spelling is only a fence's
own wording.

## An angle with both π and radians

PyZX evaluates `pi` as 1, and takes the value for half turns if the text has `pi` anywhere.

| Option | Outcome |
|---|---|
| One rounded decimal | Not exact, so the proof would not lead to the file |
| Two rotations | Exact, but a third of the gates of a `u3` circuit have such an angle, and all users would get them twice |
| **`3.141592653589793/2+0.3`** | Every release reads those digits as π. A reader that works in floats gets the same bits as from `pi`. The file of that `u3` circuit grows by 21%. |

The manual had said that PyZX has no exact spelling. That overlooked our own reading of decimals.

A rerun at first kept a cheaper result of `d82d189` as it was, unless its measurements were out of order: PyZX misread 11 of 64. Now any such result is written anew.

## Files with no include

| Option for `cx`, where Braket and PennyLane both read the input | Outcome |
|---|---|
| `cnot` | PennyLane and PyZX refuse it. |
| `ctrl @ x` | PyZX refuses it, and `sx` has no such spelling that reads back as itself. |
| Define `cnot` | PennyLane misplaces a defined gate whose operand has an index. |
| **Define `cx` from `h` and `cz`** | PennyLane prefers its own `cx`, and the others use the definition. |

What Braket has exported keeps `cnot`, since its devices may take no definition; no device was tried. That is a known issue. A result that has lost every name that Braket lacks would read back as Braket's, so it has
one unused definition that calls `id`. Letting `verify` accept the other dialect would have needed that too, wherever Braket resolves a name in its own way.

## What PennyLane cannot be given

| Wanted | Tried | PennyLane |
|---|---|---|
| A library's `ecr` on a register's qubits | A definition; the same called on aliases | Runs it on the definition's names, or on the aliases' |
| `c = measure q;` after a layout | `q[{2,0,1}]`; an alias of that set; an alias joined with `++` | Refuses each |
| | An alias and a measurement for each qubit | Reads it, but by its source each one overwrites all of `c` |

Both are known issues. The first is now [refused, and not misread](bugs/pennylane-misplaced-an-ecr.md).

## Idle qubits

Braket's two readers differ. Its circuits count a barrier's qubits, and its simulator counts all operands of a gate that has a `gphase`. So a bare barrier stays bare, such an operand gets a gate that is only
`gphase(0.0)`, and an unused highest hardware qubit gets an empty gate. A barrier inside a gate is written inside one.

The comparison also found that Braket drops the control from a `gphase` inside a controlled gate, so that it ran input and result as different circuits. A fence would have changed lowering, so such a Braket file is refused.

## Files that define standard gates from `U`, and OpenQASM 2

| Fault | Fix |
|---|---|
| A fence named the file's own `s`, which only the include had. | The result keeps the file's definition. |
| OpenQASM 2 always got `qelib1.inc`. | If Braket has all its gates, it is treated as version 3 is. No spelling of `cx` suits both Braket and Qiskit, so Qiskit, which refuses such an input unless it has only `U`, now refuses its result too. |
| The file's `cx` became `ctrl @ U` or `cx_custom`, and PennyLane has no `U`. | The frame notes the gate, and the writer gives it its name back. |

Writing every controlled `U` as PennyLane's `U3` was rejected: where a file makes up for the phase of `U` with a `gphase`, a refusal would become a wrong circuit. Copying an unchanged file was rejected too, since a result would then depend on how its input was saved.

| Seeded files with no include, most with such definitions | Before | After |
|---|--:|--:|
| Of 40,000: lowered results with an include | 16,687 | 751 |
| Of 199: Braket reads the result as it reads the input, of 140 | 83 | 138 |
| PennyLane, of 66 | 37 | 54 |

The other results are refused, not misread. Qiskit differs on five inputs, as it did before. The one that was looked at defines `sx` with another phase, and controls it.

The 40,000 also showed that 255 results did not read back, and so were never written. With a modifier on such a gate in a block, no definition from `U` counts as its standard gate, and that went for the result's own `h` too. Those results now have the include.

## Depth with barriers

Qiskit counts measurements in a depth, and no barriers. We counted both, so a barrier on one qubit could hide that a result was deeper on another. Barriers no longer count.

## The Qiskit pass's global phase

QPY loaded a `global_phase` of 1,000 parameters (55 kB), and not one of 1,300 (72 kB). The same sum as a gate's angle loaded at 3,000.

| Option | Outcome |
|---|---|
| Drop the phase | The pass promises the same matrix. |
| Always `GlobalPhaseGate` | More instructions, and the reference parser refuses Qiskit's OpenQASM 3 for them. It is kept for what QPY could not hold. |
| **`p` for some `rz`** | No more gates. `n_local` with 2,700 parameters has none in its phase, where it had 1,800, and binds in 0.01 s, not 1.8 to 2.1 s. The pass took 0.9 to 1.1 s, against 0.8 to 1.0 s. |

The first version left all 100 parameters of `zz_feature_map` in the phase, since a product of parameters did not match its own multiple.
