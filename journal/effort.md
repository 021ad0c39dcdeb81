# How hard to search

**Problem.** No one setting serves. With fixed settings on eight large circuits at 10 s, hwb12 wanted 16 to 128 tries a
gate (138,000 cx against 154,000 at 1,024), adder_2048 wanted 1,024 (24,100 against 30,700), and the Fourier circuits wanted
large windows. The best length also grows a thousandfold in the course of a night, and a lease does not know how long the
job will last.

**Options.**

1. A ladder of 16 lengths with a discounted gain for each (`70bdfb4`). It worked, but size, temperature and width would
   have made it hundreds of arms, each with few wins.
2. **One moving centre.** Each walk draws four settings around the centre, and each win pulls the centre towards its own.
   Dear settings are drawn less often in proportion to their time, so the pull is the slope of gain for each try. The whole
   state is seven numbers, and leases merged by averaging, until that proved [too slow for crowds](crowds.md).

## Gain for each try is short-sighted

Eight circuits of 6,000 gates, 20 s each, total cx (runs differ by about 100):

| | cx |
|---|---:|
| centre, aiming 0.2 doublings above each win | 11,871 |
| the same, 0.6 | 11,675 |
| lengthening ten and thirty times faster on failure | 11,905; 12,015 |
| fixed, 100 gates × 1,024 tries | 11,984 |
| fixed, 200 × 512 | 11,655 |
| fixed, 400 × 512 | 11,652 |

But 0.6 costs hwb12 6,000 cx at 8 s. So the lean grows with the search's age, the tries that each gate has had, and a walk is
never shorter than a 32nd of that age. With it the same circuits end at 11,830, which is 1.5% behind the best fixed setting
in hindsight, and eight small circuits at 1,496 against 1,499 for the best fixed one. The optimum is flat: nothing in this file was
worth more than 2%, where one better library was worth about 4%.

## Equal-cost drift

I measured the most that private drift could give by publishing every equal-cost result (`8518051`). On 6,000-gate circuits
it lost at 12 s (12,557 against about 12,300) and gained 0.4% at 30 s; on small circuits it matched whole-circuit walks (927
against 929) with six times the proof. Walks that are long enough forget where they began. It is not in the product.

Wins that remove only one-qubit gates are a kind of drift, and scramble a circuit that repeats: refusing them gave 245,085
against 252,866 on 100,000-gate circuits. They are taken late, for the tie-break.

## Merge candidates

A worker swaps a candidate into its tile, walks a window on it, and keeps it if the win more than pays for it. With eight
workers crowded on four circuits of 900 to 6,000 gates for 5 s:

| share of walks that go to a waiting candidate | tried | built on | total cx |
|---|---:|---:|---:|
| none | 0 | 0 | 2,825 |
| a quarter | 72 | 3 | 2,863 |
| all | 47 | 1 | 2,835 |

They gain nothing that can be measured. Four in five are equal-cost alternatives, which is drift again, and with disjoint
leases there are none at all. The bound is eight for each tile, so they cost next to nothing either.

## The price of proof

Proofs start at 16 bytes for each cx removed and grow with the search: 160 after 1 ms a gate on the nine large circuits, and
430 after 7 to 20 ms a gate on four smaller ones. The effort therefore keeps an account of steps against gain. While it is
overdrawn, the lean and the floor are off and a long proof lowers a win's worth sooner. On those four circuits, with 120
steps allowed for each cx, the worst went from 712 to 652 bytes and the count from 9,732 to 9,761. It is a brake and not a
cap: refusing long wins outright would trade the headline for disk. [Later trials](late-walks.md) of these settings found nothing better.
