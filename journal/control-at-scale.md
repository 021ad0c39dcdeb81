# Control with a thousand nodes

## The problem

With 1,000 nodes and 3,000 circuits, the leader is to use under a quarter of a core. [The state machine alone](control.md#cost) took 2 to 4%, so I expected
to trim a few scans. The `control_load` example runs the real log, disk and TLS for 1,000 stand-ins, which ask what nodes and owners would. On three busy cores it did not get as far
as a job: **973 nodes counted as down after 10 s, and most still did a minute later.**

Three things fed each other. A handshake used P-384 for both its keys and its key exchange, the libraries' defaults, for which `ring` has no fast code: two thirds of the profile. A leader
that was 250 ms late had every node shake hands with further voters. And it judged them after 4 s.

## What changed

The intervals are those of `pace.rs`, here for 1,000 nodes. Under 16 nodes none has changed by more than a few milliseconds.

| Change | Why | Not chosen |
|---|---|---|
| P-256 keys, and X25519 | Prometheus, curl and browsers all take them. Old keys still work. | Ed25519 keys: browsers do not. |
| Another voter is asked after 2 s, and a new leader listens for 20 s | They end the loop. A command's first question keeps the short wait, or `status` gives up behind two dead voters. | |
| The leader rests after a proposal: 62 ms, and 1 ms for each node that it woke | More commands then share each proposal and each order. A command takes up to a second at a job's start. | A fixed gap is too long when calm, or too short in a burst. |
| Reads that ask the voters begin on a common tick | The library already lets those share a round. | A queue of our own |
| A heartbeat each 2 s, with no ping beside it, and one plan a second | 11 to 12% became 8 to 10% while searching | Relays: a second kind of failure |
| An opening is asked for again only when a seat moves | In a repair, 15.6 MB/s and 38% became 9.0 and 28% | Postings as changes: 3 MB/s at most, for a version that each node must keep |
| From 200 nodes on, voters get no seats or circuits | The first node was always a voter, and got the largest circuit. | |
| `submit` founds groups ahead of their files | Each is on nodes that have yet to meet. Not measured: it needs a network whose first packets are slow. | A window that adapts |

The second to fourth went in together, with quick keys, and ended the collapse. I did not measure them apart.

## Figures

The test build, with all nodes on three cores of a busy machine. The upload takes 20 s, all circuits finish within 4 s, and the leader's zone is lost. The leader's share of a
core includes its kernel time, by windows of 5 s, in the last of four runs. Before the change to openings, the repair's worst window had 33 to 38%.

| | The leader | The median node's traffic |
|---|--:|--:|
| All nodes join | **38%** for 5 s | 0.3 kB/s |
| The start | 16 to 25% | 4 to 6 kB/s, and one test of its link |
| The search | 8 to 11% | 0.3 to 0.7 kB/s |
| A new leader is found | 22%, then 14% | 1.2 kB/s |
| 6,000 seats and 1,000 owners move | 19%, **28%**, 22%, 13% | up to 13 kB/s |
| The end | 12 to 22% | up to 7 kB/s |

No live node was taken for down, and the median node has one connection. With 300 nodes and 900 circuits in half the time, the leader had 10 to 32% and a node 0.7 to 33 kB/s. So neither grows with the cluster.

210 real nodes with one worker, 120 circuits and the voters on a core of their own lost the leader's zone shortly before the deadline. All results came, and all groups were whole again.
330 real nodes that shared three cores with their voters had no leader for most of a job: a voter needs more than a hundredth of a core. With 3,000 stand-ins the example ran out of open files.

## 10,000 nodes, on paper

With 30,000 circuits that arrive no faster, heartbeats stay at 500 a second, reports of gain at 250, and orders that a proposal wakes at 1,000. A plan is ten times as long and a tenth as frequent, and so are the placer
and the board that a proposal builds. Two costs grow. Each order scans all open regions: about 250 µs, so 13 to 25% of a core while regions change. Each seat or owner is chosen among all nodes: 13 s for the whole job.
So the search should stay near a tenth of a core, and **bursts would take about half**. An index from nodes to regions would remove the scan.

The price is time. A dead node would count as down after 61 s, a new leader would listen for 200 s, and a worker would hear of a new job within 20 s.

## A batch of 1, 3 and 10 times the size

`benchmarks/growth.py --circuits 6 --gates 300000 --seconds 5 --nodes 3`, once, on the same cores. The largest is only a tenth of a night.

| Core-seconds; MiB | 1 | 3 | 10 |
|---|--:|--:|--:|
| `optimize --tries` | 2.6; 205 | 6.3; 245 | 19.5; 299 |
| `optimize --time` | 610 | 918 | 2,458 |
| `submit` | 0.1; 58 | 0.1; 84 | 0.4; 108 |
| Three nodes together | 692 | 1,186 | 2,336 |
| `fetch` | 0.4; 123 | 1.0; 178 | 3.5; 227 |
| `verify` | 0.3; 122 | 0.7; 162 | 2.5; 186 |

A night's `submit` takes 3.8 core-seconds and 119 MiB. One file of 1 GB takes 10 core-seconds and 44 MiB, and its replicas stay under 60 MB. Over a third of that time guesses the gates.
Guessing from samples would miss a short stretch of broadcasts, so it stays.

Three nodes that each held all of seven jobs of 300 circuits had 197 to 243 MB when idle after the first, 259 to 265 after the third, and 282 to 312 after the seventh. I did not find what still grows.

## Ten thousand tiny circuits

In 40 s on three cores, 0.2.0 removed 20.4 to 23.3% in four runs, and this test build 17.9%. Over 8% of its time went to finding the library's reversals for each circuit, and 7% to listing postings.
With those kept, and listed a third as often, it removes 22.1 to 23.7% in three runs that alternate with the release's.

With `--tries`, each circuit compiled the library's matcher. 1,000 circuits took 174 core-seconds in 0.2.0 and 58 here, and take 9 now that they share it.

The figures here, and those of the [rehearsal](tenfold-on-machines.md), still had the key exchange on P-384: X25519 had only been put first, and a node chooses by its own rank. A caller now offers nothing else.
