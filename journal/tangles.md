# Rebuilding tangles of xors

## The problem

hwb12 holds a third of what is left of the large public circuits, and was still losing 8% between 12 s and a long search. Read as
Toffolis, hwb11 is 277 blocks. Each has a core that repeats, which walks and reuse handle well, and about 57 cx on 11 qubits with no
other gate among them, which differ every time. Networks can rebuild such a stretch, but only late, at about n²/3 cx, and with
hundreds of steps for each gate.

## Finding out before building

A planner without proofs rewrote the input, and the whole program then had 12 s on one core:

| Plan | cx in a stretch | hwb11 |
|---|---:|---:|
| None | 56.5 | 53,819 |
| **The same sums on the same wires** | 24.8 | 51,539 |
| The same sums on any wires, with the swaps left out | 20.0 | 50,611 |
| Through three Toffolis each way too, on any wires; 20 plans failed | 35.6 of 74.7 | 50,607 |

The cost of a state is the logarithm of the ones in each row and column of the matrix and its inverse, and a charge for each zero on
the diagonal. On 62 stretches of 59 cx, with a beam of 32:

| Charge | Ones | Square root | Logarithm |
|---|---:|---:|---:|
| 0 | never ends | never ends | never ends |
| 1 | 32.7 | 30.6 | 28.3 |
| 2 | 29.9 | 27.2 | 26.1 |
| 4 | 26.8 | 26.0 | 26.8 |

Beams of 4 and 256 gave 28.2 and 25.1.

## Writing it as steps

Both circuits must be brought to one normal form. Among circuits that takes an LU factorisation with pivoting, as networks have. But
steps may pass through graphs with cycles, and there a simpler form exists: on each wire all controls come first, and all targets
after them. It has one cx for each entry of the matrix plus the identity. An entry on the diagonal is a cx with both ends on one wire,
which is a sound tensor like any other. The checker needed no change.

A gate is absorbed by taking its control past the targets on its wire, and peeled off by the reverse. No rule makes two cx of nothing, so
the planner peels only a cx that stands in the matrix, or whose wires take a common value. A stretch of 60 cx takes about 1,000 steps.
