# Temperature, energies and the shape of a walk

Figures are the mean cut in `cx` on the sets of
[matching-modulo-commutation.md](matching-modulo-commutation.md). Only figures in one table or one
sentence compare, and repeats differ by about 0.25.

## A temperature for any library

**Problem.** The useful band is narrow and ends in a cliff. Users bring their own rules and costs.

Each try draws its allowance for a rise first, so the trie skips whatever is dearer. Energies are
shares of the dearest gate's cost. That alone puts most libraries near one band. Small circuits,
0.15 s, with the temperature scaled:

| Library | x0.5 | x0.75 | x1 | x1.4 | x2 |
|---|---:|---:|---:|---:|---:|
| Built in | 29.7 | 32.4 | **33.3** | 31.5 | 3.6 |
| Quartz, Clifford+T 5-3 | 18.8 | 23.8 | **26.7** | 25.8 | 5.9 |
| Quartz, Nam 3-3 | 15.6 | 20.4 | 23.0 | **24.1** | 15.9 |
| Quartz, Nam 4-4 | 18.5 | 21.5 | 24.9 | **26.7** | 5.6 |
| Quartz, Nam 325 | 19.2 | 24.4 | 27.4 | **28.2** | 1.7 |

At its best, each of them sends 0.4 to 1.9% of tries uphill, and that share grows as about the fourth
power of the temperature. So the thermostat steers by it.

| Control | Built in, both sets | Nam 325 | Every gate costs 1 |
|---|---:|---:|---:|
| None | 37.6 | 29.6 | 39.1 (30.6 at x2) |
| Exactly to the usual share | 37.4 | | |
| Only when off by a factor of 1.5 (chosen) | 37.6 | 29.9 | 40.0 |
| Only when off by a factor of 2.5 | 37.7 | 29.5 | 39.7 |

Exact control loses a little, because circuits differ in their share for good reasons. Steering by
the moves that add a `cx` was no better (39.1 against 39.0). The band costs nothing measurable where
the scale was right, and saves a library where it was not. It is not the best for each circuit: the
GF(2) multipliers like it 30% colder, and the nested Toffolis warmer. The tile search varies the heat
around this one.

## Energies

Free gates have 0.3 and flips 0.9 ([short-proofs.md](short-proofs.md)). Between 0.25 and 0.55 the
built-in library hardly cares (38.35 at 0.3, 38.11 at 0.4). The `rz, sx, x, cz` library has three free
gates for each `cx` of the original and does: 33.2 at 0.25, 31.9 at 0.4.

## The quench

Only the cheapest circuit met counts, and noise anywhere in the window hides a gain elsewhere. So a walk
ends with at least 8 tries a gate at zero temperature. For walks of 14 tries a gate that gave 39.4
against 38.6. Also proving the last state, and keeping its parts that gain, gave 0.2 to 0.5 more for
40 to 50% more time, which more walks give too.

## One long walk, or many

| 10 million tries on each circuit of both sets | Cut | Steps for each `cx` |
|---|---:|---:|
| One walk | 39.9 | 3,258 |
| Five, each from the last best | 40.0 | 2,290 |
| Five, each from the last of the equally cheap | 39.9 | 4,983 |

So there is no resumable walk, which we had planned: a small circuit is walked whole, again and again.
An earlier trial had said the opposite. It reheated 30 to 100 gates at a time inside a cold circuit and
lost three points, and I concluded that long walks were essential. What mattered was the size of
the region, or a flaw in that trial, and not the length of the walk.

## What did not pay

| Idea | With | Without |
|---|---:|---:|
| After an uphill move, spend the next 50 to 150 tries nearby, and go uphill 3 to 7 times as often (3c27749) | 37.1 | 37.2 |
| Take each rule less often the more it matches | 36.3 | 36.9 |
| A wind that favours moves carrying rotations later, then earlier (0be6c53) | 41.2 to 41.4 | 41.4 |
| An energy of +-0.04 for each run (0be6c53) | 41.1 to 41.2 | 41.4 |
| Splitting runs at random, not by label (0be6c53) | 38.1 | 38.1 |
| Moving rotations and gadgets to any place with their parity, unproved (7e97818) | 37.8 | 37.2 |
| The same, once the library had long mined rules | 39.7 | 39.4 |
| 48 rules that pass a `cx` through a whole Toffoli target | 46.5 | 46.5 |

Tuning is on a plateau. About half of the small circuits reach one count from every seed and at every
temperature that I tried, within seconds. More search will not move those. They need moves of another
kind, such as the identities among 15 rotations by pi/4, which are too long to match by chance.
Parallel tempering was not built: with restarts as good as one long walk, it has little to offer.

## Where the small circuits stand

Through `regraft optimize` at 19027db, every result verified: a mean cut of 37.6% (3,106 `cx`) in 10 s
on one core, and 38.4% (3,046) on 8 cores, with 45 s for the 14 circuits that still move and 8 s for
the rest. The aim of 39% in 60 s on 16 cores was not run at its full size. It has 2.7 times the
search, and 36 times the search gave 0.75, so I expect about 38.6.
