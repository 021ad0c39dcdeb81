# Shorter paths between two wires

**Problem.** [The scout](scout.md) found short wins that the rules could not. Of 32 that took one move, I counted about
22 on two wires, and two things made them hard for a list of rules:

- A dozen gates may ride on one parity and must all change wires together. Each count of riders is another rule.
- Two `cx` on one pair merge only after a quarter turn has been borrowed from somewhere.

## Options

| Option | |
|---|---|
| Mine more rules | Riders, their kinds and the one-qubit gates between them multiply. Earlier mining was [flat](rule-selection.md). Not built. |
| The scout with a prover for three wires | Needs a search for each move's derivation. Not built. |
| **Follow all paths of each pair during a walk, and take any that is shorter** | Chosen |
| The same, and level detours as moves (2e955ba) | No gain, longer proofs |

Two wires have twenty frames, so the frames that some path can reach with a given number of links are one word. One
sweep along a pair finds the best path for that order of its guests. It fires seldom, so its proof may be clumsy, and the
ordinary walk supplies the drift that keeps giving it new circuits to look at.

The proof carries the difference between the old and new path along the wires. Triangles of frames shorten that
difference to two links at most, and a guest passes two links by one rule. The steps go into the walk's own log, so loops
are erased and proofs trimmed as for any move.

## Nine new rules, and editions

I first tried to do with the listed rules. None has a lone `cx` on its left, so nothing can start a pair of links or turn
a link round unless other gates happen to be near. Nine rules were added, which changes the library's ID.

| Keeping old proofs valid | |
|---|---|
| Carry the old text too | 890 KB for each release, and old files of rewrites would need their rules renumbered |
| **Add rules only at the end** | The old library is a prefix, found by hashing line by line. It serves users' libraries as well. |

## Measured

The set and the machine are those of [the scout](scout.md). One walk on each circuit, `cx` removed:

| Tries a gate between looks | 200 tries a gate | 1,500 tries a gate |
|---|---:|---:|
| The old library | 83 | 261 |
| The new rules, and no looks | 99 | 264 |
| 64 or 100 | 106 | 292 |
| 16 or 30 | 136 | 290 |
| 2 or 4 | 145, in half as much time again | 287, likewise |

A walk looks after 12 tries a gate, and then every 24. Looking at once slowed the first wins of a search (11,252 `cx`
left after 0.25 s on five circuits, against 10,805).

I expected the first column to carry over to the product. It does not, perhaps because many short walks on windows already find
most of those wins. With `search_files` at f27262a, with and without the nine rules, by processor time:

| Circuits, none used for tuning but eight of the small ones | Search | Without | With |
|---|---|---:|---:|
| Ten generated, 3,000 gates each (11,520 `cx`), mean of two seeds | 0.25 ms a gate | 6,440 | 6,374 |
| | 1 ms | 6,110 | 6,067 |
| | 4 ms | 5,888 | 5,866 |
| hwb8, eight seeds | 8 s | 3,960 ± 10 | 3,946 ± 10 |
| hwb10, eight seeds | 8 s | 19,843 ± 93 | 19,767 ± 64 |
| qftadd_512, eight seeds | 8 s | 21,766 ± 1 | 21,450 ± 91 |
| hwb12, multiplier_n400 and adder_2048, sum, mean of four runs | 12 to 15 s | 206,400 | 208,300 |
| The 26 small circuits | 10 s | 3,109 | 3,103 |

Seeds move the last row but one by several thousand, so it shows nothing either way. Steps for each `cx` rose from about
97 to 112 on the generated circuits, and from 225 to 301 on the small ones. The small circuits that were stuck are still
stuck, and the free scout did no better on tof_5 or barenco_tof_5.

## What did not pay

Level detours, for 500 tries a gate and two seeds:

| Detours for each gate and look | Removed | Steps for each |
|---:|---:|---:|
| 0 | 187; 191 | 2,560 |
| 0.005 | 180; 179 | 2,720 |
| 0.02 | 175; 194 | 3,320 |
| 0.06 | 171; 177 | 4,690 |

The scout's taste for cold, level walks suggested new settings. Single walks seemed to agree (179 against 158 with
cheaper free gates, 175 with every level move taken), but the search adapts its own heat, and there nothing was left.
Ten generated circuits of 8,000 gates, 3 s each:

| Setting | `cx` left |
|---|---:|
| As it is, two seeds | 18,038; 18,040 |
| Every level move taken, not half | 18,080 |
| Free gates at 0.2, not 0.3 | 18,264 |
| Both | 18,168 |
| Every level move, and half the tries at links skipped | 18,152 |

Finding a trie node's child by counting bits in its filter, in place of a scan, took 2.07 s against 2.04 s.
