# Circuits whose first steward died were never searched

**How it showed.** Two storing nodes died just after a batch of 300 circuits was sent. Of the 67 whose first steward was on them, 8 had no
search in 75 s, against none of the other 233. The job exited 0.

**Cause.** A steward is replaced only when work waits for it, and a worker that has a tile moves only to a circuit whose quote it has heard.
A warden asked for that quote four times a second, but out of curiosity, which tells the other replicas nothing. So the circuit waited for a
worker to sample it by chance.

**Fix.** A warden's question counts as work. Wardens and sampling now ask through one function.

**A wrong guess.** The new tests still failed, and I blamed their workload. In fact their only worker was started with `--threads 1` against a
cluster file that says `search = false`. Such a node was nobody's warden, so it found circuits only by sampling, about 2.5 a second, even with no fault. It now counts itself.

**Result.** The same batch: 0 of 63, and 0 of 237. That is one run of each, on a busy machine, so their gains cannot be compared.

**Left.** If all twelve wardens of a circuit are dead, it is again found only by sampling.

**Tests.** `unsearched::stewards` (regraft): first and second stewards dead, paused, and of regions.
