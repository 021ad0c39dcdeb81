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
| Input | 30,880 | 1,107,648 | 34,276 |
| Starts, and the resets of measured uncomputation alone | 24,306 | | 23,177 |
| Also a reset at each reuse | 20,920 | 777,921 | 20,586 |
| **Also values kept across a conditioned `cz`** | 16,594 | 629,133 | 20,457 |

The 777,921 is from a model of the pass in a script. The passes send a conditioned `cz` as itself for the same reason, where other kept operations go as delays.

The wrong guess was that every fence but a barrier may forget. The correction of a measured un-AND is a conditioned `cz` on the AND's controls, which are often the constants.

A Toffoli onto a 0 is left alone if a later one may undo it. Otherwise the pair costs 3 + 6, where the search makes 3 + 3 of it.
With that, 16 circuits with no measurement end between 0.9% below and 0.5% above a search without `--zero` at 3M tries, and twelve of them assume nothing. The worst, a multiplier, also had
a fifth more T gates then; at 30M tries it has 2.2% fewer two-qubit gates and 2.8% fewer T gates.

## Against the script

The aim was to end within 1% of the script's circuit after a search, with no more T gates. The script knew Qualtran's allocations, and deleted the measured un-ANDs that it had made idle. Here each reuse has a reset, and all fences stay.

| Two-qubit gates / T gates | Script, then search | `--zero` | Search |
|---|--:|--:|---|
| Multiplier, 96 bits | 600,429 / 292,344 | 591,303 / 292,344 | 120 s, four cores |
| Multiplier, 16 bits | 15,712 / 7,840 | 15,426 / 7,840 | 30M tries |
| Modular inverse | 169,811 / 114,611 | 169,801 / 114,604 | 70 s, four cores |
| Modular adder | 9,682 / 4,088 | 9,686 / 4,088 | 3M tries |
| Elliptic-curve step | 18,902 / 15,850 | **19,160 / 15,860** | 30M tries, or 30 s |

The last misses by 1.4% and ten T gates, and more search changes nothing. It has 254 conditioned `cz` with one qubit in 0, and on the qubit that was looked at one stands between two `cx` that would cancel. The ten T gates go once the
added resets are deleted. Either gain needs a gate to cross a fence, which no result does.

## A quadratic pass

The first pass took over 40 s on two million gates, and long runs hid that. `rfind` on a `zip` first trims the longer side, which was all the gates ahead. The pass now adds well under a second there.
