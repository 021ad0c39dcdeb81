# Qubits that are known to be 0

## The problem

Circuits of millions of gates are mostly modular arithmetic, whose ancillas and constants are known. A rule is an equality on all states, so the search could use none of that. A script
with no proof, which propagated constants and used the three-`cx` AND, left 22 to 28% fewer gates on Qualtran's multipliers than any search.

## Where the knowledge lives

| Option | |
|---|---|
| A gate `zero`, the projector on 0, in every library and graph, erased at the end | Not built. It changes library IDs and gate numbers, and marks must survive the store, cuts, pieces and `--from`. The soundness check runs the right side backwards, which a projector does not allow, and erasing needs the final graph to be whole. It would let the search find more, but the gain was all in one pass. |
| A pass after the search | Not built. The search dissolves the blocks first, and an owner's reported best would not be what it writes. |
| **A stage before the search, as a layout is** | The store, the search and extraction see an ordinary circuit. All diffs hold on every state, so `--from` cannot carry an assumption, with no code for that. |

The checker walks the list once with one value for each wire. That needs no graph and no argument about cycles or norms, and works in slices, so pieces needed three lines. Its price is an order for the gates,
since exporters list a block's gates far apart. The pass is a function of the input alone, so a successor repeats it and nothing is stored. If a release changes the pass, a job that was running across the upgrade has another input, as after a change of lowering.

## Which rules

| Option | |
|---|---|
| Rules stated by each proof, and proved when it is read | Any decomposition would be found, but a step would be no instance of a listed rule. |
| Three rules on `cx` and `rz`, and a library's steps to bring each block into form | Enough on paper: a Toffoli is a Margolus gate after a diagonal that the target controls. But the gain would hang on the user's library and on a prover. |
| **41 listed rules on whole blocks** | Both sides are unitary, so the library's exact check proves them on the basis states that have the marked values. Other decompositions need more rules, at the list's end. |

## What each part gains

Two-qubit gates after the pass alone, on Qualtran's circuits with a reset before each reuse:

| | Multiplier, 16 bits | Multiplier, 96 bits | Elliptic-curve step |
|---|--:|--:|--:|
| Input | 30,880 | | 34,276 |
| Starts, and the resets of measured uncomputation alone | 24,306 | | 23,177 |
| Also a reset at each reuse | 20,920 | 777,921 | 20,586 |
| **Also values kept across a conditioned `cz`** | 16,594 | 628,845 | 20,457 |

The wrong guess was that every fence but a barrier may forget. The correction of a measured un-AND is a conditioned `cz` on the AND's controls, which are often the constants.

A Toffoli onto a 0 is left alone if a later one may undo it. Otherwise the pair costs 3 + 6, where the search makes 3 + 3 of it.
With that, 14 circuits that uncompute by mirrors end between 0.9% below and 0.5% above a search without `--zero` at 3M tries, and ten of them assume nothing.
