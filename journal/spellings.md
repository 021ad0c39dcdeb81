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

## The library for cz

`rz-sx-x-cz` has none of the directed passes. cz left by one core, one seed:

| Circuit | In | That library, 10 s | The default for 8 s, then that library for 2 s |
|---|---:|---:|---:|
| gf2^8 | 405 | 343 | 240 |
| Fourier, 40 qubits | 1,560 | 1,321 | 821 |
| QAOA | 3,744 | 3,042 | 2,054 |
| Table look-up | 54,994 | 44,829 | 35,155 |
| adder_8 | 409 | 191 | 183 |

| Option | |
|---|---|
| List the passes' rules with each cx written out | A cx is six gates, so the long rules pass the limit of 32, and each recogniser would have to read them. Not built. |
| Let the library hold cx as a dearer gate | At the deadline some could be left in the result. Not built. |
| Two runs, each with its proof | It worked, until [lemmas](lemmas.md) gave that library every stage. |
| **Shorten words in `sx` too** | The nine rules have counterparts that the library already lists. |

Shortening mostly saves one-qubit gates: the second run on the look-up ends at 134,033 gates instead of 244,631. Alone for 5 s
that library left fewer cz on 16 of 21 circuits, by up to 10%, and more on five, by up to 3%. At 15 s on eight others it
left 8% fewer on a look-up and **8% more** on a routed circuit. I did not find out why.

## Still not seen

- Where a translator has rounded its angles, as in `rz(1.5707971854057323)`, the gadget is no longer one. A Fourier transform
  in `cz` keeps 1,250 cx of 1,560.
- Swaps in `cz` or `ecr`, or in a cx that has only one direction, needed [a stage of their own](alignment.md).

## Entanglers and frames

Twelve circuits, translated by Qiskit at level 1, at a million tries. In `cz` and `ecr` they lost as much as in `cx`, since a gate's first qubit was
the control and shortening gave the circuit back. `rxx(pi/2)` is lowered to two `cx`, which hid everything. One rule that halves it, keeping
the order of its qubits, was enough. The reader could have done that, but it would have changed the lowered input of every earlier proof.

| `cx` left | In `cx` | `rxx`, before | `rxx`, after |
|---|---:|---:|---:|
| gf2^32_mult | 2,638 | 5,675 | 2,663 |
| prepare_alias_256 | 2,790 | 4,283 | 2,626 |
| zzmap_n50 | 2,548 | 6,524 | 2,548 |
| uccsd_n8 | 1,756 | 2,816 | 1,800 |

Real devices also fix each gate's direction, and level 2 moves rotations through `cz`. All that changes is a frame at each `cx`: a reversal, and a twist of
each port. The stage `frames` takes the frames that leave the lightest words, by belief propagation for reversals and Viterbi's algorithm for twists.

| `cx` left, before and after | In `cx` | One-way `ecr`, level 1 | `cz`, level 2 | One-way `ecr`, level 2 |
|---|---:|---:|---:|---:|
| gf2^32_mult | 2,638 | 2,655, 2,661 | 5,584, 3,979 | 3,265, 3,267 |
| ham15_high | 1,027 | 1,076, 1,048 | 1,251, 1,058 | 1,878, 1,863 |
| prepare_alias_256 | 2,790 | 3,499, 3,170 | 3,037, 2,940 | 5,724, 5,336 |
| qftmult_n32 | 1,949 | 1,955, 1,959 | 2,549, 1,757 | 2,626, 2,626 |
| select_hubbard_8x8 | 2,342 | 2,723, 2,444 | 2,792, 2,458 | 4,775, 4,769 |
| zzmap_n50 | 2,548 | 2,548, 2,548 | 3,076, 3,107 | 4,287, 4,163 |

The last column is rounding: `rz(2.526112944919406)` is no longer a quarter turn about another axis. In `cz`, what is left is Pauli gates that have gone
through a gate onto its other wire, which no frame undoes.

I hoped that the lightest spelling would help every circuit. It does not: qrom_1024x16 went from 9,785 to 11,837 and heisenberg_n225 from 1,260 to 1,530, since the
stages know those as they are written. Such circuits save at most about one gate for each `cx`, and compiled ones one to four, so the stage runs from
1.25. On routed circuits it is a wash: at 16 million tries two of level 3 ended 1 and 4% lower, and two of level 1 ended 1 and 5% **higher**.

## Pauli gates

Level 2 also moves an X through a control, or a Z through a target, which leaves a copy on the other wire. That ties wires together, so the best
choice is a problem of decoding. I relax it: Viterbi's algorithm chooses these *crossings* along each wire as if the copies came at will, and
then chooses the twists again with the true copies.

I first allowed crossings only in runs of gates on one pair, thinking that Qiskit resynthesised nothing else. It does, and the 130 `x` that were left
in gf2^32_mult broke its stacks. A crossing must be cheap: at twice the price that circuit ended at 2,837.

| `cx` left by the search in 1.5 to 2 s, level 2, single runs | In `cx` | `cz`, before | After | `ecr`, before | After |
|---|---:|---:|---:|---:|---:|
| gf2^32_mult | 2,630 | 3,962 | 2,661 | 2,902 | 3,045 |
| zzmap_n50 | 2,548 | 3,842 | 2,550 | 4,085 | 3,691 |
| qpe_n80 | 1,334 | 1,848 | 1,334 | 2,240 | 2,223 |
| qftmult_n32 | 1,521 | 1,698 | 1,394 | 2,497 | 2,297 |
| hrsmult_n33 | 4,061 | 4,312 | 4,270 | 5,733 | 5,655 |
| select_hubbard_8x8 | 2,333 | 2,344 | 2,333 | 3,837 | 3,815 |

In `ecr` the twists are by arbitrary angles, merged into their neighbours and rounded: select_hubbard_8x8 has 3,362 decimal angles there, and none in `cx`.
The whole program, 30 s, leaves this of uccsd_n8:

| | `cx` | `cz` | `ecr` | `rxx` |
|---|---:|---:|---:|---:|
| Level 1 (`cx` as it was written) | 306 | 307 | 312 | 307 |
| Level 2 | 328 | 791 | 1,108 | 1,108 |

Its decimal angles at level 2 number 637, 1,514, 2,373 and 2,310. I take that for the cause, but have not shown that no exact rule could do better.
