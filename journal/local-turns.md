# A local batch that is larger than memory takes turns

**Problem.** A timed run held all its circuits at once, and those that did not fit beside the others failed.

**Decision.** The batch is split into turns that fit, by the sizes of its files. Each has its own replicas and workers, and a share of the time that is left by its
size. A file that lowers to more than was guessed is put off, and its turn gives up that share. A batch that fits has one turn, as before.

A sliding window would waste less at the turns' ends, and keep the workers' rewrites. It needs replicas in memory to free single groups, and was not built.

**Figures.** 150 circuits of 1.5M gates under a limit of 1 GB took three turns. At most 356 MiB were resident, against 322 in the first.
The threads of a turn's stewards stay, idle.

**What failed.** Each turn's cutoff was counted from the start of the run, so later turns ended almost at once. `each_turn_of_a_batch_gets_a_share_of_the_time` now demands that the time is used.
