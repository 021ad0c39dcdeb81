# Circuits that repeat: who gets an opening, for how long, and a race

**Problem.** In a circuit that repeats, each win is placed everywhere, so the first few decide the result. That showed in three ways.

- adder_2048 ended anywhere from 20,500 to 26,600 cx, by the seed ([where-to-walk.md](where-to-walk.md)).
- multiplier_n400 ended worse on 32 cores than on one, because its [opening](leases.md) did not fit into a quarter of the time.
- Circuits that do not repeat lost to fixed pieces, because the other workers waited for an opening of no use ([crowds.md](crowds.md)).

Names in italics are circuits that Qiskit made for these measurements, and that nothing was tuned to.

## Telling them apart

I had written that nothing tells the two kinds apart in advance. A hash does. Each two-qubit gate takes in the hashes of the two
before it, with angles reduced as in a [shape](reuse.md). These are the shares of gates whose past, so many gates deep, 32 or more have:

| | 4 | 8 | 16 | 32 |
|---|---:|---:|---:|---:|
| adder_2048, qft_2048, *ripple-carry adders* | 100 | 100 | 100 | 99 |
| multiplier_n400 | 100 | 99 | 97 | 84 |
| *Hubbard steps* | 95 | 88 | 70 | 38 |
| generated, arithmetic | 93 | 76 | 48 | 10 |
| generated, balanced | 73 | 48 | 26 | 10 |
| hwb12 | 68 | 43 | 7 | 0 |
| generated, deep | 59 | 26 | 5 | 0 |

A circuit now counts as repeating if most gates have a past of 16 that two dozen have. The other option was built first: let
four short searches look for a win with many places. It needs a worker to hold the whole circuit, which is the wait that was to go.

## How long

With only such circuits left, an opening can be given half of the time, and is tried whenever it fits at all. Its worker then stays
for as long as each stretch of up to two seconds removes 1%, so a crowd takes over only when one core has little left to find.
Eight cores, 15 s, two seeds:

| | multiplier_n400 | gf2^128_mult |
|---|---|---|
| A quarter of the time: none for the first, a short one for the second | 81,312; 81,367 | 43,077; 43,185 |
| A full opening | 71,333; 69,442 | 43,843; 43,185 |
| And staying while it pays | 73,029; 73,414 | 40,268; 44,294 |

The last two rows differ by less than the seeds do. I kept the staying because a lease is a time, and on a slow machine, or where
the first pass is dear, a fixed one ends before the first wins.

`benchmarks/sharing.py --seconds 15` on 32 quiet cores, three alternating runs. The second build also has
[better walks](late-walks.md) and a better first pass, so compare within a column.

| | `bbd5f71` | `d778dd9` |
|---|---|---|
| deep, removed beyond fixed pieces | -1.7%, -0.6%, +0.1% | +0.5%, +0.8%, -0.2% |
| hwb12, likewise | -1.1%, +0.1%, +0.2% | +1.1%, +0.4%, +0.6% |
| multiplier_n400, cx on 32 cores | 82,835; 84,219; 84,463 | 73,389; 77,358; 72,417 |
| multiplier_n400, cx on one core | 73,982; 73,484; 75,290 | 75,438; 74,842; 75,063 |

Fresh seeds, 10 s, the mean of three:

| | One core | Eight |
|---|---:|---:|
| *Fourier multiplier* | 7,896 | 7,425 |
| *Cumulative multiplier* | 7,033 | 6,874 |
| *Weighted sum* | 7,261 | 6,821 |
| *Ripple-carry adder* | 11,992 | 11,992 |
| *Hubbard steps* | 8,408 (8,286 to 8,620) | 8,609 (8,089 to 9,049) |

So many cores can still end behind one, where the luck of the opening outweighs all later search. Three seeds cannot say whether
the last row is more than that.

## The race

Racing whole circuits would cost a copy and thousands of placements for each runner. So 16 to 64 runners open one piece of 1,500
or 3,000 gates, each with a memory of its own. The worse half drops out after each round, and the winner's rewrites are then placed
in the whole circuit in their order. It takes at most a seventh of the circuit's time, and about three seconds at the most.

Mean cx on one core, without and with:

| | 12 s, three seeds | 40 million tries, four seeds |
|---|---|---|
| adder_2048 | 23,141 → 22,517 | 22,544 → 20,731 |
| *Hubbard steps* | 9,953 → 9,036 | 9,136 → 8,696 |
| multiplier_n400 | 75,089 → 75,612 | |
| gf2^128_mult | 44,025 → 44,408 | |
| qftadd_512 | 21,263 → 21,325 | |
| *Two multipliers and a weighted sum*, together | 24,178 → 24,402 | |
| *Two adders, a comparator and Grover's search*, together | 60,656 → 60,647 | |
| *Heisenberg steps* | | 8,775 → 8,775 |

It pays 3 to 9% on two families, and costs up to 1% in a short run on the others, which is about its time. That cost is capped and
the gain lasts, so it stays. It narrows the spread and does not end it: of 16 later runs on adder_2048, one still ended at 26,608.

A run's credits used to stop a win halfway through its places, and the next walk then began on a circuit of two halves. A win that
has been found now goes to all its places.

**Not built.** The workers that wait could run the race between them. Runners would then have to cross machines, for a saving of
three seconds at most.
