# Choosing diffs: at once if possible, by component if not

**Problem.** One extractor, on a shared core, must keep up with up to 1,000 workers on a large circuit, where
few diffs conflict. It must also pick the best line when 64 workers publish big overlapping diffs on one small
circuit. Its time and memory may not grow with the store.

**What it does.**

1. A new diff is weighed at once, with its unchosen ancestors, against what it would evict.
2. A loser, or an evicted diff, is later weighed again with its conflict component: up to 256 diffs, held as bit
   sets. Branch and bound takes components of up to 40; local search takes the rest.
3. Work on components is paid for by new diffs (8 units for each of their gates), so overload costs a little gain
   and no time.
4. Diffs stay open in a pool of 16 MiB plus 32 bytes a gate, oldest out first. Parents arrive before children, so
   freezing in order of arrival is closed under ancestors with no further work.

**Is step 2 worth having?** On the synthetic load with a tenth of tiles searched twice, components added 1,604 of
238,606 two-qubit gates (0.7%): not much. On small contended stores it is the difference between right and wrong:
in about 1.5% of 3,000 random twelve-diff stores, step 1 alone missed the optimum. I did not use an integer-programming
solver: 200 candidates in 0.15 s, which an earlier trial gave, is some seventy times too slow here.

**Cycles in the exact solver.** Listing cyclic subsets one by one is exponential. Each refusal instead gives a rule,
"with these makers and without these consumers there is a cycle", which prunes the branches. The refused diff also
watches the cycle's gates, and is weighed again when one of them goes. That is how a diff that is cyclic by itself is
taken once its sibling arrives.

**What failed.**

- *The best line lost.* With 64 workers' lines on one 600-gate wire the result was 508 gates where the best line had
  504. Components were gathered breadth first, so they filled up with old losers from one end of the wire and held
  only part of the new line, whose diffs win only together. Two changes fixed it (`dea6422`): gather by closeness of
  arrival, and force in each longest run of compatible arrivals as one move. Diffs carry no author, but a worker's
  diffs arrive together.
- *My first random stores were too easy.* All 3,000 matched brute force, but they held only 11 refusals. With rules
  that make swaps gain, 2 stores in 3,000 missed the optimum, because I stopped after 16 cycles. The cap is now 64.
- *Keeping rewrites whole.* Proofs are most of a rewrite and extraction never reads them, so the pool keeps only the
  two circuits, once for each distinct rewrite.

**Limits.** A frozen diff is never evicted, so a worker that returns after the pool has turned over wins only where
its gates are still live. A new extractor treats all of the last selection as frozen. A line that is tangled with
more than 256 diffs is improved piece by piece, and may not win whole.
