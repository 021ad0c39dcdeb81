# One circuit, hundreds of workers

## The problem

Every diff of a circuit passes through each of five replica threads and through one extractor, which shares its
machine with the first replica. On the circuit of 2 million gates (897,015 cx), after 90 s on one-core machines:

| Backlog control | Workers | cx left | Time spent searching |
|---|---:|---:|---:|
| none: a credit for each gate of the tile | 226 | 2.7% cut | |
| a shared window of 24,000 credits, from 48 workers on (`e3f458e`) | 226 | 703,707 | 5% |
| the same | 100 | 535,310 | 39% |
| none needed | 25 | 543,453 | 73% |

Without a window the store fell so far behind that 60,000 of 296,000 diffs were sent twice and two selections reached
the client. With it, workers slept until they had credit.

I first thought that the store had to be split. The same reports said otherwise. The 100 workers had searched for 3,455
core-seconds, and 25 workers pass 536,500 after as many: small tiles and separate memories had cost nothing. Reuse stops
growing after the first minute. So 400 workers need only be *kept searching* for 61% of 90 s, and what they find must fit
through one core: about 340,000 diffs and 100 million steps.

## Where the core went

A profile of the first replica's machine: replica 32 to 40%, steward 32 to 34%, network threads 5 to 7%, the tunnel 11 to
12%, stolen 8%. I had blamed the tunnel for two thirds. It was mostly our own code, on a core half as fast as the server's,
where the first touch of a gigabyte costs 5 s. At 226 workers there was a second cause that no smaller run shows: a link with
a call waiting sent a ping every 50 ms, so each waiting worker cost the steward 20 round trips a second.

## Options

| Option | For | Against |
|---|---|---|
| Cut the circuit into parts, each a group of its own | Divides every serial cost | Seams stay for good unless someone coordinates rounds of new cuts, and a job must outlive its client. The best of a circuit would no longer be one record. |
| A steward on a machine that is no replica | Halves the load on the busiest core | A second way to read a replica, and a snapshot over the network at each failover. The replicas are then the limit, at nearly the same rate. |
| Foremen that lease a region and serve twenty workers each | Fewer tiles to cut and fewer connections | Requests were never the load: 400 workers make 250 a second. Every diff still passes the same core. |
| **Make the serial path cheaper, and keep the backlog in the workers** | No new role and no new failure. Every run gains, on one machine too. | The ceiling stays that of one core. |

I built only the last, in three parts. Diffs are fewer, since a tile keeps its wins and folds them when they are harvested.
Checking, weighing and cutting tiles each cost less (see their entries). And the credit window became a turnstile.

## The turnstile

Credits stopped the *search* to protect the *store*. Now the search never waits. A batch waits, in the outbox, until the
steward lets it pass, and the worker folds further wins into its next harvest.

- The window is what reached the extractor in the last second, and at least 12,000 diffs. A fixed one cannot suit both a slow
  virtual machine at 5,000 diffs a second and a server at 60,000.
- Load counts 200 steps of a new rewrite as one diff. Late harvests are a few diffs with long proofs.
- A batch passes without asking if every worker could send one as large within half the least window. So a small crowd, and
  a large one late in the job, pay no round trip. That replaces the step at 48 workers.
- A refused worker asks again after a random pause that grows with the crowd. I had planned a queue of waiting calls, which is
  fair, until I saw what a waiting call cost in pings. Asking also keeps its leases alive.

"The search never waits" held up to 400 workers and not at 1,000: see [the runs on hundreds of machines](scale-runs.md).
