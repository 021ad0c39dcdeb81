# One circuit, many spellings

## The problem

Each directed pass had been measured on the spelling that its author had at hand. I put the same few circuits through
Qiskit's translators, and listed the phases of a Fourier transform in every natural order. Several passes then did
nothing. The whole program, one core, 4 or 5 s, cx left:

| Circuit | cx in | Usual spelling | Other spelling | Before | After |
|---|---:|---:|---|---:|---:|
| Product of polynomials | 2,400 | 970 | `u3` | 1,991 | 966 |
| | | | `cz`, `sx` | 1,998 | 968 (search alone) |
| QAOA | 3,744 | 2,069 | `u3` | 2,790 | 2,072 |
| Ising chain | 1,560 | 1,208 | `sx` | 1,533 | 1,208 |
| | | | `rxx`, `rz` | 1,434 | 1,208 |
| Fourier, 40 qubits | 1,560 | 821 | `u3` | 1,095 | 821 |
| Fourier, 60 qubits | 3,540 | 1,831 | Rows, farthest first | 3,510 | 1,830 |
| | | | Columns, nearest first | 3,540 | 1,831 |

Rows with the farthest qubit first are how the textbook writes it.

## Options

Teaching each recogniser each spelling multiplies the cases. Instead the first stage shortens runs of one-qubit gates
with nine listed rules, and turns layers of `rxx` into plain gadgets. It touches only runs with two changes of frame, since
every diff without a gain costs the store. Fans sort a column when they first meet it.

I thought of choosing every cx's direction to leave the fewest `h`. On an `rxx` chain both directions tie, so that would
not have found the layers.

## A hash with eight values

The product in `cz` stayed at 1,964 after all this, though each of its runs was shortened rightly when tried alone. The
search caches proofs by a hash of the circuit. An angle that is a multiple of π/4 lies in the top three bits of a word, and a
hasher that only adds and multiplies never moves bits down. So circuits that differed only in such angles had eight hashes
between them, and the cache gave out the wrong proof. A placement compares every gate, so this had only ever cost wins.

I expected the fix to help all arithmetic. Over three seeds at 6 s, multiplier_n400 went from 78,219 to 75,315, and
eight other circuits moved by half a percent or less.

## Still not seen

- Where a translator has rounded its angles, as in `rz(1.5707971854057323)`, the gadget is no longer one. A Fourier transform
  in `cz` keeps 1,250 cx of 1,560.
- Swaps in `cz` or `ecr`, or in a cx that has only one direction, needed [a stage of their own](alignment.md).
