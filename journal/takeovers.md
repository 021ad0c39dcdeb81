# A steward changes by a saved takeover

## The problem

The steward was the first replica that answered, decided anew by each replica every 0.4 s. That fails both ways. A busy one is silent
for 1.5 s, so a second hands out the same gates, and the first then takes the office back: 42% of the saved gain was redone at 400
workers. A starved one answers, so it stays, and cost up to two thirds of a short job.

## Who decides

| Option | Why not |
|---|---|
| A longer timeout | Any is too short for some flood, and makes a starved steward worse |
| A lease on the office, renewed through the store | A write each second for each of 30,000 idle circuits, and a busy steward still misses it |
| Workers vote with their feet | A slow worker cannot tell its own link from the steward's |
| **A replica saves a numbered note, after a probe** | Chosen. The store already has quorum, order and durability. |

"No progress" does not tell busy from starved: a healthy steward builds a large graph for seconds, and a starved one trickles out
selections. Processor time does. A late steward is excused while its node gives a fifth of a core to all but search, since its successor
would be as late. Search must be left out, or a node behind a slow link would look busy.

## What the successor knows

| Option | Against |
|---|---|
| Nothing, as before | 4 to 24% of the gain redone in the runs below |
| Save every lease | A write on the path of each grant |
| Recall all tiles, and wait for them | Idles the crowd, and ends a first pass or a long stay |
| **Holders claim their tiles by gate ID** | One message of about a tile's size for each worker |

## Measured

`benchmarks/slow_nodes.py --seconds 10`: eight nodes on seven cores, two of them dead or running for 10 ms in every 500. Two-qubit gates
removed, in three alternating runs. "Late" harms the circuit's first two replicas about a second into the job.

| | Before (`eb705ad`) | First version (`0a6a659`) |
|---|---|---|
| 100,000 gates, no harm | 22,575 to 22,658 | 22,474 to 22,655 |
| Late, dead | 22,435 to 22,502; 4 to 24% redone | 22,371 to 22,525; none redone |
| Late, slow | 18,483 to 19,839 | 22,260; **12,121**; 21,991 |
| Six circuits, dead | 36,652 to 37,015 | 36,713 to 36,913 |
| Six circuits, slow | 36,695 to 36,982 | 36,727; **22,605**; 35,947 |

## What failed

- **A starved process is quick within a burst.** The bad runs had a starved replica pass its own test of fitness inside its 10 ms and take
  over, or a starved steward pass its probe. Both tests now wait 30 ms before they answer. At `a9e1e91`, on four cores of a busy server, three runs of each
  removed 21,393 to 22,161 (late, slow) against 21,902 (late, dead), and 40,500 to 41,550 (six circuits) against 41,956. Up to 16% was redone in single runs, dead or slow.
- **A worker with no tile may still have a claim.** The successor stopped waiting once every expected worker had asked for a tile. The
  simulation found one whose released harvest was still in its outbox: 10.6% redone on that seed, and none once such a worker is not counted.
- **A slow link looks like a silent steward from either end.** With two of eight machines at 1 Mbit/s, their replicas took over again and again, and two of
  six circuits gained nothing (31,192 removed, against 42,791 with the two dead). A replica that cannot reach a majority quickly now waits 30 s. With that,
  a save that goes to a second replica after a second, and a first pass that is handed out again if its diffs do not come, four runs removed 42,565 to
  42,877. I did not measure the three apart.
- **Hundreds of machines have a slow network at first.** 400 on the non-repeating circuit (`c3b643a`) had seven takeovers with no fault, and 3.0% of the gain
  redone or undone; 100 had none. There, a first packet to a new peer can take seconds while all connect. I had no logs, and take that to be the cause. Every
  wait but that for a dead steward now grows with the cluster, by 4 s at 400.

## A killed extractor

46 one-core machines, two million gates in one group, killed after 24 s in a full store. The first takeover began 0.5 s later. But the successor's first
answer came after 11 s, since it builds the graph on the core that is taking in the backlog, and nothing holds the workers back meanwhile. They searched on.
It counted 1.5% of the gain as redone or undone, and 2.1% in another run; what the dead one had counted is lost.

## The night's 158

A node counted each attempt, saved or not. A replica that was cut off found its steward silent, waited its 30 s, and wrote a note that could not be saved until the
partition ended. It would then depose a steward that had been well all along. 40 machines were cut off for a minute, and held about 150 replicas: 30 in office, whose takeovers were
true, and 120 that could make false ones. That fits 158, but the night's logs are gone, so it is an inference.

A replica that cannot reach a majority now never takes over, only saved takeovers are counted, and a steward that is deposed alive says so. Two runs of 100 s on 400 machines had none.
