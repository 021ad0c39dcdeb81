# Runs of multi-controlled gates, by their path sums

## The problem

A table of 256 rotations with eight controls kept 22,528 of its 26,624 CNOTs, and oracles kept the ladders that neighbouring terms
could have shared. No local move helps: each gate is built well, and the waste lies between gates. Tools also build one gate in many
ways: ladders of Toffolis, of Margolus gates or of their halves, Gray codes, and Fourier incrementers.

| Option | |
|---|---|
| Recognise each construction, and commute whole blocks | One recogniser and one proof for each tool and version. Blocks that borrow each other's wires do not commute leg by leg. |
| Lift Toffolis, and work on their network | Half Margolus gates, Gray codes and incrementers hold no Toffoli. |
| **Run the region on symbols, build its function anew, and prove the two equal** | Built. The others were only weighed. |

## Reading

Each wire holds an exclusive sum of cubes, and each rotation is a phase on such a sum. A Hadamard starts a path variable. At the next one, the
phases on that variable are split until they are Clifford ones, and the sum over it is a flip. One identity does all the splitting:
`t[y+a+b] = t[y] + t[y+a] + t[y+b] - 2t[y+ab]`. It is the one rule that joined the basis. It doubles angles, and never halves one.

The earlier verdict that multiplexed rotations cannot be done was half right. The form with 256 CNOTs needs 256ths of the angles. But
with the quarters that the input has, the table is 289 rotations on sums `t + A + B`, and a tour steps between them at about 11 CNOTs each.

Finding where a region starts cost more tries than anything else. A cut within a ladder leaves borrowed wires changed, and all that follows is read in a skewed frame.

| First try | What happened | Now |
|---|---|---|
| Any wire that is not at rest may be a target | Cuts fell within the first ladder after a layer of Hadamards, and no oracle was found | Only after 500 gates |
| Only after 500 gates | The table's first region kept 626 CNOTs against 402, with 1.07 million steps against 0.29 | Also a wire that goes on in another basis |
| A Hadamard before a control is for good | Targets that a gate first uses as controls were misread: a table of bits ended at 6,369 against 3,709 | Unless another follows within 16 gates |
| One path variable on a wire at a time | The planner's own toggles could not be read back | Up to four |
| The stage runs before `mirrors` | It rebuilt one half of a mirror, and three tests of cancellation failed | After it |

## Proving

The proof is the same run, with a witness. A CNOT from a wire onto itself leaves a clean cell in the graph, and cells hold the sums and the cubes. The
new circuit and its inverse are put after the old one, the inverse is run too, and everything cancels. So a planner needs no proof of its own, and
tries each plan without a witness first. A cube keeps the tree of products by which it first arose; associativity follows from absorbing `v + q` in `u(v + q)`.

| Steps for each CNOT of the region | |
|---|---:|
| The table of rotations, at first | 300 |
| With a lemma for each exchange of whole Toffoli legs, and fewer cells | 180 |
| Tables of bits, and Fourier incrementers | 170 to 900 |
| Ladders on ancillas | 600 to over 1,400 |

A rewrite holds two million steps, so a region has at most a few thousand CNOTs. Its size follows the last proof, and rounds pool what earlier ones left.

**The global phase is an invariant.** Give each rotation the determinant 1. A rule then changes the global phase by a constant, and on six wires only by a coarse one. A wide gate
that is built from π/2ᵏ differs from its Toffoli form by a fine phase, so by this argument no proof joins the two. The planners therefore keep that phase: one chain of
rotations that adds up to a whole turn carries it for the region.

## Building

| Planner | For | Most that it may keep |
|---|---|---:|
| Tours | Rotations and flips on borrowed wires. Toggles by one cube are each other's inverses in turn, so all but one may have a relative phase. | 60%, then 88% |
| Spectrum | Dense functions on up to nine wires. Inputs with fine angles have too few T gates to pay for Toffolis. | The same |
| Ladders | Terms on ancillas, sorted into a trie | 90% |

## Measured

CNOTs left by `search_files --seconds 20`, with the stage off and on, one run each on a crowded machine. All but the first and last circuits were made for this, and
the PennyLane ones were not tuned on.

| Circuit | In | Off | On | Planner |
|---|---:|---:|---:|---|
| `mcry_table_n9` | 26,624 | 22,528 | 5,700 | Tours |
| Qiskit, 60 `ry` with nine controls | 7,200 | 6,240 | 2,654 | Tours |
| Qiskit, a table of 64 by 6 bits, on borrowed wires | 7,236 | 7,151 | 3,709 | Tours |
| The same with no borrowed wire | 24,522 | 13,944 | 10,943 | Spectrum |
| Qiskit, a bit-flip oracle on 8 variables | 1,472 | 803 | 401 | Spectrum |
| Qiskit, 20 marked states of 8 qubits | 4,520 | 2,553 | 1,991 | Spectrum |
| PennyLane, 64 `RY` with six controls | 6,144 | 2,873 | 371 | |
| PennyLane, 12 `FlipSign` on 6 qubits | 1,248 | 471 | 44 | |
| PennyLane, 30 `MultiControlledX` with work wires | 2,880 | 796 | 570 | |
| Ladders, 100 terms of 3 to 6 of 10 variables | 4,224 | 1,869 | 1,483 | Ladders |
| Ladders, 60 of the 256 states | 2,520 | 1,329 | 708 | Ladders |
| Ladders, 150 terms of 3 or 4 of 20 variables | 4,524 | 2,154 | 1,843 | Ladders |
| Ladders, 70 terms that end in `cz` | 3,898 | 1,668 | 1,679 | None: the proof was too long |
| `pl_qrom_64x5`, held out | 61,760 | 31,498 | 31,892 | None |

At 20 s the proofs are still under way in the large ones. With `regraft optimize --time 60s --threads 1`, each result verified, the table of rotations ends at
2,753, or 4,059 with an imported library, and the table with no borrowed wire at 2,206 under `rz-sx-x-ecr`.

The class is narrow. Short runs found plans in only one other circuit of `real`'s 40 or the 33 held out, the last row above, and it gained nothing.
Ten of eleven other circuits ended within 1.2% of their figures without the stage. `weightedsum_n24` ended 8% worse at 8 s and level at 25 s, though the stage
changed nothing in it and took 25,000 tries. I take that for a later second pass, and did not find the cause.

## What is left

- `mcx_noaux_n60` is read, and each of its regions comes to a few cubes, but no plan that I saw saved over 3%. Its chain of rotations is an incrementer, and the linear incrementers have carries, whose sums of
  cubes are exponential. Sharing a flag among blocks would leave about 11,000 by my estimate, but needs wires from outside the region.
- A region borrows only wires that its gates touch.
- Cascades, as in `qwalk`, where targets are read; and circuits controlled gate by gate, whose controlled Hadamards permute nothing.
- Tables of rotations that were built from Gray codes have no T gates to spend, and stay: 2,048 CNOTs where a tour has about 560.
- A Margolus gate and its inverse leave phases that cancel only once they are multiplied out. I take that for most of the cost of a proof about ladders.
