# Telling a routed code from a circuit that measures early

## The problem

A routed code is held whole, since the swaps of its data spread faults too. In 0.4.0 the sign of one was a swap, and any ancilla that
might check a parity. In a circuit with early measurements some qubit mostly does that by chance. A model tester's 24 random circuits had 21 held whole,
and kept 2,476 two-qubit gates where a729cc34 left 1,466.

## What was tried

The codes are two repetition codes, Steane's and the distance-3 surface code, in one round and three, with and without resets. They have an ancilla for each check,
a flag too, or one ancilla for all. Their data is plain, rotated first, given T gates between rounds, or prepared by four layers. Qiskit routed 640 of them on a grid at levels 0 to 3,
in `cx`, `cz`, `ecr` or `iswap`, and 600 showed the old sign. The 400 random circuits have 4 to 30 qubits and 100 to 1,500 gates.

| Sign, among the ancillas that may check a parity | Codes, of 600 | Random, of 400 |
|---|--:|--:|
| There is one (0.4.0) | 600 | 355 |
| One is never rotated | 597 | 155 |
| One is never rotated, and reads out a parity | 597 | 38 |
| Their measured gates are half of all gates; nine tenths | 546; 436 | 44; 0 |
| Their measured gates are three quarters of their own | 596 | 17 |
| One has only measured Clifford gates | 596 | 14 |
| One has only those, and reads out a parity | 596 | 3 |
| **One has only those, or they read out three parities or more, in a third of their measurements** | 600 | 15 |
| The same, but the one must read out a parity | 600 | 4 |

I expected "never rotated" to do. But a rotation shows only at a change of axis, and a reset hides it. The four codes that need the second clause have T gates
that a compiler has merged into swaps, so that ancillas and data are confused.

The last row frees more, but no qubit of a cat state or a bridge reads out a parity alone. A lost gain is named in the summary and a lost distance is not, so it was not taken.

## The result

| Two-qubit gates held | In | 0.4.0 | Now |
|---|--:|--:|--:|
| The 640 codes | 92,347 | 92,347 | 92,347 |
| 896 others, made after the choice: other seeds, cat states too, on a heavy hexagon | 239,547 | 239,547 | 239,547 |
| The 400 random circuits | 126,950 | 120,593 | 36,487 |
| Of them held whole | | 340 | 8 |

The tester's 24 now keep 1,659 gates, and none is held whole.

## Stored jobs

The diffs of a running job start from the circuit with its held gates as fences. So a stored recipe has a new first byte, and one of 0.4.0 keeps the old sign.
