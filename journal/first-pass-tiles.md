# The first pass gets the largest tiles

## The problem

Ten threads for 85 s should be no worse than one thread for 600 s. On four generated circuits of 50,000 gates they were level on two,
and far worse on the others:

| cx left | seed 1 | seed 2 | seed 3 | seed 4 |
|---|---:|---:|---:|---:|
| One thread, 600 s | 13,000 | 11,771 | 10,082 | 10,659 |
| Ten threads, 85 s | 13,023 | 12,732 | 10,061 | 11,638 |
| Shorter leases, which a walk may outlast | 12,984 | 12,644 | 10,130 | 11,491 |
| Late tiles of 4,000 gates that overlap | 13,047 | 12,840 | 10,094 | |

I blamed the late search first, hence the last two rows. Then I looked at the first seconds. After 6 s, seed 2 stood at 12,212 cx with one
thread, 12,374 with three and 13,162 with ten. The first pass had grown stages that rebuild thousands of gates at once: stacks, fans, webs.
A ladder that a seam has cut is rebuilt in halves, or walked over, and no stage knows it afterwards. My earlier finding, that
[small tiles cost nothing](crowds.md), was from before those stages.

## Options

| First tiles | For | Against |
|---|---|---|
| As small as all others | Every core works at once | The loss above |
| Of middle size, 30,000 to 80,000 gates | Most cores work | A seam through a large multiplier stops its stacking altogether. One such block gained 6,200 to 9,600 cx, against 10,200 on small tiles and 11,000 on large ones. |
| Large, and ended where few wires are busy | Fewer ladders cut | Built, with no gain that I could measure. Not kept. |
| **As large as the time allows** | Few seams | Most workers wait, if the job has nothing else for them |

Two million gates for 14 s on 13 threads left 524,758 cx with first tiles of 3,500 gates, 499,682 with 80,000 and 497,228 with 250,000.
Seed 2 went from 13,162 to 11,961.

I first gave the pass 2% of the time left (`92b98e1`), to keep the waiting short. Three alternating runs on 32 cores, against the commit before:

| | Small first tiles | 2% of the time |
|---|---|---|
| Routed | 13,831 to 13,868 | 10,058 to 10,146 |
| Look-ups | 34,395 to 34,535 | 32,820 to 32,934 |
| Fourier | 22,920 to 22,966 | 22,481 to 22,670 |
| 300,000 gates, 8 s | 74,589 to 74,853 | 73,950 to 75,954 |
| 300,000 gates, 2 s | 76,291 to 76,672 | 75,073 to 79,591 |
| hwb12 | 96,401 to 96,587 | 96,727 to 97,051 |
| 2 million gates, 20 s | 504,796 to 508,242 | 507,734 to 510,145 |

The last row is worse, because 2% of 20 s buys just the middle size. The pass now has up to 15% of the time, and tiles of up to 290,000
gates, past which the search puts two stages off. With the stages that came meanwhile, the last row is 485,516 to 486,762.

## Doing it twice

A crowd that waits for one large tile is dangerous. If its lease ends before its diffs are in, every waiting worker repeats the pass on a
small tile, and the store must check both. [The model](slow-motion.md) had 14,048 cx redone.

I blamed a case that I found by reading: a worker that held the whole circuit could get a new tile while its diffs were in its outbox, where
the steward could not see them. Now such a worker is *recalled*. It gives the tile back, and the tile is free once the last diff is in. The next
run had 40,853 cx redone, 42% of the saved gain. The real cause was that a lease lapsed after half as long again and 4 s, while a worker may stay
four times as long to finish a first pass, and then waits for its diffs.

A longer lapse was the obvious cure. Any fixed one is too short for some machine, and makes everyone wait that much longer for
a worker that has died. So the holder of 20,000 gates or more sends a *heartbeat* until its last harvest is saved, for half a minute at most.
That left 14 cx redone.

## Not doing it at all

The first run at full size, with 400 workers, had a first pass from only four of its eight large tiles. The other half of the circuit got small
ones, and it ended at 487,227 cx after 60 s. A second run, in which all eight came through, ended at 478,854 after 45 s. I took it that the grants were lost
while 400 workers connected at once. I could not show that: with a log of failed calls, the fault did not come back. Workers that were starved
past their lease fit as well. Either way a dead worker would do the same, so a first pass whose lease lapses is now *taken back*, and the next worker
gets those very gates. In the run with 1,000 workers two large tiles began 5 s after the others, as they then should.

| To hand it out again | |
|---|---|
| Keep a copy of each tile | 15 MB each, on the path that everyone waits for, and out of date once a diff is in |
| **Collect the gates that still bear the lease's mark** | One pass over the graph, and only when a lease is lost |

## Waiting for nobody

A batch that the turnstile refuses asks again after a pause of 10 ms for each worker, so that the steward's load is the same for any crowd. But
during a first pass a crowd of 1,000 has eight members with batches. In the model, the store stood idle for 16 s in the middle of the pass,
and the crowd got its tiles after 46 to 55 s of 60. The pause now follows the open leases.

## The price

When a job is one circuit, most workers hold no lease until the first pass is in the store. I noted that a partition would then find them with
nothing to search, and wrote that into the guarantees as a limit. The promise check called it what it was, a breach of promise 5: two workers made
no try for 30 s.

| Option | Against |
|---|---|
| Hand out ordinary tiles once the store seems stuck | A long first pass looks the same. It does nothing for a worker that cannot reach the steward. |
| Let waiting workers search a piece at once | On one machine they would slow the pass that they wait for, and their wins would leak into an [opening](races.md) |
| **A *standby* of 1,000 gates, searched after 4 s of waiting** | Its wins are not published. They are only remembered, and placed in later tiles. |

A worker that is recalled keeps its own tile as a standby. My first version asked whether a grant was a standby after its tile had been taken out, so
standbys were searched at once and published. The partition scenario held with that, and it was the one that waits for a lone opener that failed. Now no worker goes
more than 6.8 s without a try. I did not measure
what the remembered wins are worth.
