# The opening of a huge circuit: no seams, or many

## The problem

On 400 machines the first 10 to 15 s of 2 million gates were seven first passes of 290,000 gates, while 390 machines waited. Then 57 workers
shared each group, and got no more through it than 14 had. So [400 trailed 100](thousand-machines.md). Regions were that large because
[one run](regions.md#the-size-of-the-first-regions) with 14 had lost 4,800 cx against 7.

## What a seam costs

I labelled each gate of the generated circuit with the block that made it: an adder, a table, a transform. The default circuit has 678.

| Regions | 2 | 4 | 7 | 14 | 28 | 56 |
|---|--:|--:|--:|--:|--:|--:|
| Blocks that are cut | 180 | 285 | 340 | 364 | 395 | 442 |
| Gates parted from most of their block | 50,000 | 114,000 | 153,000 | 199,000 | 216,000 | 264,000 |

**The first few seams do most of the harm.** A few busy qubits chain the blocks of one layer, so any slice must run across most wires. Further slices mostly
part what is parted already.

Then I searched 1.2 million gates on one core: a first pass in so many regions, and 115 tries for each gate in three further cuts. One run each, with 122 to 145 million tries.

| First regions | Whole | 4 of 300,000 | 16 or 20 of 60,000 to 75,000 | 40 of 30,000 |
|---|--:|--:|--:|--:|
| Default, cx left | **294,062** | 298,399 | 298,771 | 300,729 |
| Non-repeating | 376,194 | 377,098 | 376,034 | |

So the size that we had was the worst of both: it paid nearly all of the seams' price, and made everyone wait.

## Options

| Option | Against |
|---|---|
| Large first regions, and a round that ends when their passes are in | The crowd starts after about 12 s, by my estimate. Not built. |
| Small tiles at once, and large ones later | A ladder that was rebuilt in halves is [spoilt for good](first-pass-tiles.md) |
| Tiles with a margin, of which only the core is published | Diffs cannot cross regions, and one group checks 2 million gates in 13 s |
| Cut between blocks | The best, if blocks can be found: see below |
| **No seams if there is time, and else as many as the crowd needs** | Chosen |

A circuit of up to 2.5 million gates stays whole if the job has a second for each 15,000, which is 133 s for 2 million. Twice the search gains about 1%, so 1.5%
is worth a third of the time. In a batch nobody waits, and a quarter of the night's gates are in circuits that used to be cut. Routed circuits are left out, since
the holder would go on to route all of it alone.

Otherwise the first round has a region for every two workers, down to 70,000 gates, and one for every 14, down to 50,000.

## What each gains

The default circuit on one-core virtual machines, one run each, at `e31ad83`. The first row is from `64e3167`, whose search differs too.

| Machines | First regions | The crowd has tiles after | 10 s | 20 s | 50 s | 90 s |
|--:|--:|--:|--:|--:|--:|--:|
| 400 | 7 | about 10 s | 606,872 | 483,282 | 472,002 | 466,390 |
| 400 | 28 | 4 to 6 s | 498,918 | 480,263 | 471,311 | 468,429 |
| 25 | 12 | | 560,425 | 496,234 | 479,150 | 474,531 |
| 25, `--time 220s` | 1 | 38 s | 897,015 | 897,015 | 483,956 | **464,889** |

**25 machines with no seams pass 400 with seams after about a minute.** They ended at 459,604 after 215 s, and no node passed 1,214 MiB. So on this circuit the aims
conflict: the opening that is far ahead at 20 s cannot reach in 90 s what 25 machines do in 16 minutes. By its end alone, a job of 100 s should open uncut too. I kept
jobs of up to two minutes on the quick opening, since they are for those who want an early answer, and a circuit that seams do not harm would lose a third of its time.

## What failed: finding the blocks

With the labels, slices between blocks are as good as no cut: 95,508 cx of 400,000 gates in six regions, against 95,652 whole and 99,237 with our cut.
But inputs are listed layer by layer, and a cut through the middle of a block has as many edges as one at its end.

I tied gates together wherever a pattern of partners and rotations recurs on a wire, forwards or backwards, and kept the strongly connected parts whole. With
patterns of 3 to 6 gates and reaches of 4 to 128, either the ties missed most blocks (240,000 to 257,000 gates parted, against 216,000 with none), or a few hundred
false ones joined half of the circuit into one part. Neighbouring blocks use the same few patterns on the same qubits. A weighted minimum cut might work, and would take seconds.

## My wrong guesses

- That the loss grows with the number of seams. I nearly built the event-driven round for that reason.
- That 23,000 cx between seven slices and 28 ideal ones were all seams. Seven ideal slices were as bad at that early point: large tiles put stages off.
