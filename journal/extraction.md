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

**Figures** (`examples/load.rs`, one core of a 32-core machine at load 25 to 50; every diff has its own rewrite of
twelve gates, and a tenth of tiles are searched twice).

| load | diffs a second, choosing | with tiles cut too | memory |
|---|---:|---:|---:|
| 2 million gates, 400 workers, 200,000 diffs | 108,000 to 155,000 | about 52,000 | 80 bytes a gate at the start, 159 at the end |
| 2 million gates, 1,000 workers, 1.2 million diffs | 95,000 to 120,000 | 35,000 to 49,000 | 180 bytes a gate |
| 20 million gates, 400 workers, 2 million diffs | 60,000 to 151,000 | about 46,000 | 80, then 150 bytes a gate |
| 200 gates, 64 workers, 200,000 diffs | 58,000 at first, 38,000 to 43,000 at the end | 9,000 to 16,000 | level at 15 MB |

Memory includes the benchmark's own tiles, about 27 bytes a gate. The aim was 100,000 diffs a second and 100 bytes a
gate. Choosing meets the first at 2 million gates, but not with 20 tile gates cut for each diff on the same core; the
graph meets the second, but not with a full pool. The profile is flat and bound by cache misses. My first hot-region
benchmark showed 3 million diffs a second, which meant nothing: its workers never took a new tile, so every diff was stale.
