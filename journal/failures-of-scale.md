# Merge blow-up, causal gaps and hot regions, measured

One benchmark, `crates/node/examples/scale`, drives a real cluster: 400 writers with TLS connections of their
own send valid diffs to one circuit, in batches of 16, half of them in four of 400 regions. The real extractor
runs. At a set rate, latency counts from when a batch was due and not from when it was sent, so a stall cannot
hide by holding the writers back. Afterwards every replica's digest must equal the count and the sum of the
distinct IDs sent. `local.sh` beside it runs it on five processes of one machine.

Two machines were used, both with 32 cores. *Quiet* is an AMD EPYC that ran nothing else (7bb01a3, three runs).
*Busy* is the development machine, at a load of 30 to 85 (single runs). **Nothing here was run on separate
machines.**

My first count was flattering. While a hot region is nearly untouched, writers make the same diffs, and 8.5% of
the first million were duplicates. The benchmark now counts distinct diffs only, which is why a short run at
`--rate 50000` reports about 43,000.

## Merge blow-up

| Quiet machine | New diffs a second | p50 | p99 | Peak memory of a node |
|---|---:|---:|---:|---:|
| `kill blow-up --time 13s` | 43,200 | 4 ms | 8 to 15 ms | 183 MiB |
| `pause blow-up --time 13s` | 43,200 | 4 ms | 11 to 17 ms | 180 MiB |
| `none blow-up --rate 0 --time 12s` | 195,000 to 218,000 | 51 to 56 ms | 212 to 281 ms | 226 MiB |
| the same with `--window 16 --batch 64` | 216,000 to 273,000 | 1.2 to 1.3 s | 7 to 9 s | 239 MiB |

The worst single second around a death had a p99 of 176 ms; [transport.md](transport.md) has that story. At the
ceiling a node uses 1.2 to 1.3 cores, since one thread checks and logs a group. The rate falls during those short
runs, from about 235,000 to 185,000, as the history outgrows its cache. Sixteen times more under way buys only
waiting, and the audit passes.

The extractor's ceiling is lower than the store's. At 200,000 a second the best trailed the saved diffs by 5.5 to
7.8 s after 12 s, and was falling further behind.

### Twenty minutes

`blow-up --rate 50500 --time 20m`, on the busy machine at c2a52ba, with one replica killed at 16 minutes. The
logs were on tmpfs, because the disk had no room for five times 7 GB, so syncs were free.

| Minute | Largest node's memory | Bytes received by all nodes for each diff | Disk for each diff |
|---:|---:|---:|---:|
| 1 | 193 MiB | 227 | 106 B |
| 5 | 219 MiB | 218 | 117 B |
| 10 | 254 MiB | 215 | 117 B |
| 15 | 289 MiB | 216 | 117 B |
| 20 | 300 MiB | 172 (four replicas) | 117 B |

It saved 60,514,754 distinct diffs, 50,421 a second, and the four survivors held exactly those. There were 5,996
selections, some in every half minute. Memory peaked at 328 MiB. It is not quite level: it grew by about 2 bytes
a diff, and I did not find out where. Traffic does not grow with the store; it moves between 213 and 294 bytes
with the size of the group commits.

**This run does not show the latency target.** For minutes at a time the replicas got little over half a core,
the writers fell up to 50 s behind their schedule, and the best trailed by up to 58 s. In the calmest half
minute, with 30 million diffs stored, p50 was 2.6 ms and p99 8.3 ms, and just before it the group had worked off
its backlog at 109,000 a second. That suggests that size does not hurt, but twenty quiet minutes on real disks
are still to be run.

## Causal gaps

My first plan was to swap each writer's consecutive batches. In a region of 200 gates few diffs descend from the
batch just before, so that would have tested little. `gaps` uses regions of four gates, sends the later diffs
first and the earlier ones through another writer's connection, and counts the share that were sent before an
ancestor: 51.9%. `lines` is the same load in order.

| Quiet machine, `--rate 0 --time 7s` | Run 1 | Run 2 | Run 3 |
|---|---:|---:|---:|
| `lines`, diffs a second | 359,119 | 416,539 | 449,060 |
| `gaps` | 333,766 | 340,524 | 394,581 |
| Share | 93% | 82% | 88% |

The audit also reads each replica's listing and finds every diff after its parents.

With parents that never come (`orphans --rate 0 --batch 1024`, busy machine, 7780c89), 18.6 million diffs in
15 s held the waiting room at its cap of 32 MiB and the node at 109 MiB or less.

## Hot regions

`hot --connections 64 --rate 10000 --time 60s` puts every writer in one region of 200 gates and sends each batch
through four connections. On the busy machine, 598,728 distinct diffs were each stored once, at about 100 bytes,
with a p99 of 28 ms. The best trailed by 52 to 55 ms, one poll of the benchmark, in the first ten seconds and in
the last. The gains in that load lie outside the region, so it times the intake of conflicting diffs and not the
weighing of conflicting gains.

Real workers cover that: 64 search threads on eight nodes, for 20 s on one generated circuit of 200 gates
(`generate --gates 200 --qubits 6 --shape non-repeating`; they got 96 s of processor time). They proposed 1,547
diffs, of which 1,234 were duplicates. The 313 that were stored are little more than one lease's 264 credits. The
result went from 76 cx to 43 with 31 of them, and `verify` accepts it.

## Many nodes

300 idle nodes on the busy machine were ready in 7.6 s and then used 1.1 cores in all. The busiest used 4% of a
core, and the most connections at one node were 304.
