# The serial path of a diff

**Problem.** On one-core virtual machines the first 500,000 diffs of a 2-million-gate circuit took 30 to 45 s to get
through: about 30 µs a diff in each replica, 25 in the steward and 12 in the client. The first tile came after 4 to 8 s.
A batch of 40 circuits and 3 million gates took 4.4 GB without a cluster.

Figures are CPU seconds by thread name, from `perf record -F 499`, of `regraft generate --gates 2M`. Each is one run,
on eight cores of a shared machine at a load of 50 to 60, so a tenth either way means nothing. "Before" is the program
of ten minutes earlier with these changes reverted. Search had begun to fold its diffs by then, so there are about
200,000 larger ones, and times for each diff do not compare with those above.

| Run | | Before | After |
|---|---|---:|---:|
| `--threads 8 --time 20s` | diffs | 186,610 | 193,881 |
| | replica | 4.3 s | 3.0 s |
| | client, with reading and the workers' network tasks | 4.9 s | 3.5 s |
| | steward | 3.7 s | 3.9 s |
| | peak memory | 1.53 GB | 1.17 GB |
| 5 nodes of 1 thread, 25 s | diffs | 211,886 | 230,749 |
| | each replica | 4.8 s, 23 µs a diff | 3.2 s, 14 µs a diff |
| | steward | 5.2 s | 4.6 s |
| | client's peak memory | 0.60 GB | 0.44 GB |
| `--threads 1 --time 25s`, one core | peak memory | 1.12 GB | 0.96 GB |
| | two-qubit gates removed | 23.9% | 26.4% |
| 40 circuits, `--threads 8 --time 20s` | peak memory | 3.65 GB | 1.74 GB |

The aim was half on each. The batch's memory met it, replicas and the client came to about two thirds, and the steward
hardly moved. I could not show a quicker start: on one core the first checked selection came at 2.1 s both times, and
elsewhere it varied from 2.5 to 8.6 s with the load.

## Memory was the allocator

I expected the pools and caches of each circuit. But mimalloc gives each thread a page of 0.5 or 4 MiB for each class of
block from 10 to 512 KiB, huge pages make most of it resident, and a batch has two threads for each circuit.

| Allocator, 40 circuits, 14 or 15 s | Peak | Page faults |
|---|---:|---:|
| mimalloc | 3.4 to 3.7 GB | 60,000 |
| giving memory back at once | 2.9 GB | 630,000 |
| never giving it back | 4.9 GB | 9,000 |
| without huge pages | 2.2 GB | 650,000 |
| the system's above 64 KiB | 2.2 GB | 750,000 |
| the system's from 64 to 512 KiB | 2.3 GB | 120,000 to 160,000 |
| the system's from 10 to 512 KiB (`af10a99`) | 1.8 GB | 170,000 |

The last two rows' later runs also share the root. The price is the program's only `unsafe` code, forty lines of it.

## Cycles: repair from both ends

The checker's labels (see `ledger.md`) were repaired by pushing the head of a falling edge up, with all behind it. Where
the tail was the end with slack, that moved a whole region, ran out of budget, and a sweep followed.

| Repair, large selections of 2 million gates | Cost |
|---|---|
| Push up, first in first out | 0.8 s of a replica's 4.8 s, nearly all in sweeps |
| Push up, in order of label (`33958a1`) | 3 to 130 ms each; 3 of 13 failed and swept as well; a quarter of a replica's time on the cluster |
| Walk from both ends until the walks cross (`500ccc2`) | 0.1 to 17 ms each; none of 22 swept |

The trusted part did not grow. The walks only guess labels, every gate that they move goes back on the work list, and an
empty list still means that every edge rises.

## Smaller gains

- `Chosen` found each made gate in a hash map: a fifth of a replica's time went there and into the exchange around it.
  Diffs that arrive together are chosen together, so pages of 32 diffs replaced it. Setting slots fell from 0.5 s to 0.08 s.
- A selection lists its diffs in order of arrival, so the next diff is tried before the index: 0.5 s to 0.15 s.
- The gates of 32 diffs are loaded together before they are checked or weighed, so the misses overlap. The ledger's
  look-up of gates fell by about a third, and the extractor's weighing by about a quarter.
- Two thirds of the start was the kernel clearing pages, so it follows the bytes touched. The reader reserves its gates
  once, a first extractor starts from the root with no snapshot, the client builds its graph only when a selection comes,
  and without a cluster the replica shares the client's root.

## What failed, and what is left

- Prefetching within one diff in `Chosen` only moved the time from one function to another. I took it out.
- I did not hand the steward its diffs as they arrived, nor skip encoding tiles within one process. Each was about 5% of its time.
- The steward's cost is now cutting tiles: 1.6 of its 3.9 s, in five passes that each miss the cache. It follows the
  gates leased and not the diffs, and a quicker pipeline leases more. Longer leases would cut it; so would keeping a worker on its tile.
- One core takes about 22 s to remove 26%, not the 10 s hoped for the first pass: 13.3 s search, 2.7 client, 2.7 steward and 2.2 replica.
  The largest single item is the look-up of known rewrites, 2.6 s.

## One core for ten seconds, again

The aim is still missed: 21 to 25% in six runs of 10 s, and 37.7% in one of 20 s. The run ends after 9 s, the first tile comes after 1 s, and
search gets 5.3 s. One profile with call graphs, in shares of the whole command:

| Work | Share |
|---|---:|
| The stages of the first pass, with their own folding and placing | 32% |
| Walks, and looking up and placing known rewrites | 13% |
| Folding a harvest and placing it on the public graph | 12% |
| The replica; the client's own ledger and graph, and its replay | 12%; 8% |
| The steward, of which the test for repetition is 2% | 12% |
| Reading; writing the circuit | 1.5%; 3% |

Across all rows, the kernel's clearing of fresh pages took 11 to 19%. That is mostly the virtual machine's doing: a test program paid 0.04 s for a
GiB of huge pages that it had just given back, and 0.5 to 1 s for others. By function, the `diff` crate has 13% and the checker 10%, and none of
theirs has over 3%. Halving both would give search a fifth more time where it needs twice as much, so I changed neither. Folding a chain from the gate numbers that
each rewrite ends with, and not by replaying its steps, would save under 3%.
