# Control and owners on real machines

## The questions

One machine with many processes, and the simulation, leave two questions open.

1. **Does the new design survive real power losses?** Control's log, a node's record of its seats and the stored results are new files. A kill keeps the
   page cache, and the simulated disk is our own model. Twelve one-core machines in three zones are the fewest that have nine voters and spare seats after a zone is lost.
2. **Does the main job still run on 400 one-core machines?** The founder asks every node, the leader holds 400 connections on a core that also searches, and
   300 owners write at once beside their workers. On 32 shared cores, 400 processes show only that they share them.

## Twelve machines

24 generated circuits, 700,000 gates, `--repair-after 20s`, and a client of two cores. This was the test build, and each ran once, so the counts say nothing of speed.

| Faults | Outcome |
|---|---|
| Eleven power losses in a submitted job of 60 s, each of 2 s. The first hit the leader, and the last came at 55 s. | All 24 final after 59 s |
| A blackout 15 s into a job of two regions a circuit. Three nodes started at once, eight three minutes later, and one never. | With the three alone, `fetch` gave the first job's bytes in 7 s. With eleven, control answered within 2 s, and all 24 became final. |
| A zone, with the leader, was cut off for good 28 s into `optimize --time 60s`. One more machine was already gone. | Exit 0 after 59 s, none stale, and no group short 15 s later |

All 72 results verify. Two things were not as wanted:

- The cluster's time stands still while no node has counted it. So the job of the blackout got its 54 s back, and ended three minutes after its `--time`.
- A report's `timeline` shows the gain of a replaced owner only from its successor's start.

## 400 machines

One run at `a615a8e4`: `generate --night`, the library imported from `nam_325_ecc.json`, `optimize --time 4m` from a client of eight cores, and no zones.
Forty machines were destroyed after about 85 s. Their processors differ by up to a factor of two, and their traffic takes some of their cores.

| | Now, in 4 minutes | `e74ece1`, in 20, with other faults |
|---|--:|--:|
| Two-qubit gates left, of 14,648,732 | 6,721,801 | 6,628,089 |
| After one minute | 7,174,282 | 7,421,438 |
| The time to pass 6,808,260 | 160 s | 300 s |
| Stale, failed or late | None | None |
| The client's peak memory | 816 MiB | 6,170 MiB |
| The nodes' peak memory: median and most | 556 and 1,358 MiB | 625 and 1,328 MiB |
| Saved gain redone or undone | 2.2% | 3.4% |

All 300 verify, in 26 s. All 400 nodes were ready within a minute of their start, all had a tile after 10 s, and the same node led at each of three looks. No group was short at the end.

The first 98 circuits finished 70 s before the deadline, though the client needs under 30 s to check them all. So its pace of checking is guessed too low.
