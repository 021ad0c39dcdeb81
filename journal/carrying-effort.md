# Carrying effort

## The problem

A carried circuit began as a young one: short walks on gates that had been walked already, no thorough pass and no scout for its first half million tries, and
a quote as high as a new circuit's.

## Options

The batch of [the first entry](carrying.md), edited, with one seed. Last night had 10 million tries for each circuit and tonight 2 million. All that holds was carried, however little.
The chain is two circuits, in nine nights of 2 million tries.

| Start | Seven unrouted | Over the cold 10 million | Routed | Chain | Its proofs, kB |
|---|--:|--:|--:|--:|--:|
| Cold, 10 million | 17,088 | | 2,399 | | |
| Cold, 2 million | 17,892 | 4.7% | 2,706 | | |
| Carried, young | 17,719 | 3.7% | 2,632 | 3,805 | 1,161 |
| Last night's whole `Effort` | 17,367 | 1.6% | 6,449 | 3,760 | 1,639 |
| **An age of 100 tries for each gate** | 17,445 | 2.1% | 2,667 | 3,789 | 1,127 |
| Last night's age, about 1,300, and nothing else | 17,570 | 2.8% | 2,686 | 3,795 | 1,051 |
| An age of 6,000 | 17,776 | 4.0% | 2,710 | | |

I expected the true age to be best. But a first trek is paid for in proportion to the age, which is the likely reason that it is worse in a short night. The whole `Effort` knows
how long its treks were. It also knows that routing is done, which is ruinous once an edit has lost the route.

A fixed age was chosen. It has three quarters of the gain after edits, needs no stored format, and serves any proof. **The whole `Effort` is better**, by 0.4% there and
0.8% in the chain, and is the next step. It needs a versioned block in the proof, the stewards' counts before the proof ends, and a new schedule of routing unless all was carried.
Its trial was two lines that wrote and read `Experience` in a file.

The age is capped at a third of the tries to come, so that a short job does not begin in its closing phase. The steward also inherits time, which lowers the quote of a circuit
that is wholly carried to about an eighth of a new one's. Neither was tuned, and the effect of the second on a batch was not measured.

## On edits that it was not chosen on

Two other edits of the whole batch, one seed each. The results of the last row were verified. It has the [closure](carrying-edits.md) too.

| | First | Second | Without `hwb8` and routed |
|---|--:|--:|--:|
| Cold, 10 million | 19,340 | 19,528 | 13,551 and 13,593 |
| Cold, 2 million | 20,294 | 20,451 | 13,956 and 14,069 |
| `--from`, 2 million, before | 20,065 | 20,247 | 13,941 and 13,945 |
| `--from`, 2 million, after | 20,081 | 20,266 | 13,854 and 13,860 |

**The batch as a whole gained nothing, and is 3.8% over where 0.5% was wanted.** Six circuits together gained 0.6%. The routed one starts cold, and differs by chance.
`hwb8` lost: over three seeds of both edits its mean went from 3,621 to 3,650 by the closure, and to 3,661 with the age. Without the cap it was 3,687.
`arithmetic` ended 2.3% above the cold run of the same length in the first edit, as against 1.7% before.
