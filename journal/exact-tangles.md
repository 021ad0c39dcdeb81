# The best as a function of the diffs

**Problem.** A tester, a model, gave six groups the same 99 diffs in six orders. Each diff cancels two neighbours in a run of 100 `cx`. The fresh
bests had 0, 0, 4, 4, 6 and 6 `cx`. Thirty diffs that compete for spare T gates did the same. Branch and bound stops at 40 diffs, a component at 256, and
local search starts from what came first.

## Both cannot hold for every set

We want three things. (1) Once all is weighed, the best cost is a function *f* of the set of diffs. (2) The best never gets worse. (3) Diffs that each gain,
and fit together, are all taken.

Let *S* be any set of diffs that gain, and *B* its cheapest compatible subset. Save *B* first and read: by (3) the best has the cost of *B*. Then save the rest. By (2),
*f*(*S*) is no dearer, so it is the optimum. By (1) that is the answer in every order. Choosing diffs that share no gate is weighted set packing, which is NP-hard,
also for connected pieces of a grid. So an extractor that keeps all three for every set solves an NP-hard problem exactly.

That leaves only one way forward, which is to be exact for more sets.

## Options

| | Result |
|---|---|
| Review the diffs in a canonical order, as by their IDs | Not built. The review is then a function of the set, but the best is the cheaper of that and of all that was shown before, so (1) fails as soon as an order is lucky. The tester's first order is such a one. |
| Take the canonical outcome even if it is dearer | Not built. It breaks (2), which is a promise. |
| Raise the bounds of branch and bound | Not built. Its work doubles with each few diffs of a run. |
| Eliminate diffs one by one, with a table for the neighbours of each | **Chosen.** Its work is linear in the length of a run. |

## What it does

A *tangle* is a whole connected set of diffs that are unchosen and lead to gain, or that lose, add rotations, have a rival, or descend from such a one. It is found from the holders of gates and
the claims on them, so a review reads no diff again for it. The diff with fewest neighbours goes first. Its table has only the choices that no conflict rules out, so a
clique of *k* rivals takes *k* + 1 rows and not 2^*k*. A cycle becomes one more ban, and the tangle is solved again. Tangles are solved apart, and only if rotations then run short
are they solved together, with each row keeping all outcomes that no other beats in both gain and rotations.

The pass runs when a review would: once the group is quiet or halted, or a reader waits. A steward vouches for diffs only after it.

## A first version was skipped in silence

A tester, a model, saved the 99 rivals and then 200,000 unrelated diffs. The rivals left the pool before the group was quiet. The pass then did nothing, and no review was owed, since nothing had been frozen when they came.
It now counts that as a doubt. The review would have given up too, because every unchosen diff counted against the limit below. Those that lead to no gain are now left out.

## Limits

The best is the optimum, and so the same in any order, unless one of these is passed. The tangle then keeps what local search has found.

- 131,072 tangled diffs in a group.
- 48 neighbours of a diff at its turn, or 4,096 ways to choose among them.
- The work of one pass. Runs in which 27 diffs want each gate are solved. One of 300 gates with 44 for each was not: 68 gates were left for 48.
- A bound on depth that refuses the optimum, or a cycle through two tangles.

Equal costs may still be reached by different selections.

**Tests.** `extraction::tangles` compares runs of up to 12,000 gates, and knapsacks of up to 500 diffs, with their known optimum, and small families with brute force.
`a_steward_vouches_for_a_long_run_of_rivals_only_with_their_least_cost` does so across a takeover.
