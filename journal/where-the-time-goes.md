# Where the time goes

## The questions

One machine has 32 cores and one disk, and a night has 400 of each. So it leaves these open:

1. **Can nine storing machines carry a night for 391 that only search?** Owners now sit on storing nodes, beside all replicas and stewards. That load comes from the whole crowd, so only 400 machines show it.
   A calm job of two minutes asks it most sharply, since diffs come fastest at the start. Does that job leave no more than 6,628,089?
2. **Do 20 machines, storing ones included, leave no more than 6,628,089 in 20 minutes?** Twenty processes on the server share its memory and have no tunnels to pay for, so they would flatter the answer.
3. **Is every result of a night on 400 final, valid and on time, while workers come and go and storing nodes stall?** What is the count, the slowest 1% of saves, and the share of search that is lost?
4. For each of them: how far is the job from the hardware's limit, and what do the machines do meanwhile?

## The method

Every job was `generate --night`, with the library imported from `nam_325_ecc.json`, on a new cluster. Each figure is from one run. The machines are virtual, with 4 GiB a core.
Their processors differ by up to a factor of two, and their traffic goes through tunnels that take some of their cores.

- `benchmarks/sampler.py` ran on each machine, and read the kernel's counters and each thread's processor time once a second.
- `benchmarks/timed_night.py` ran `submit`, `jobs`, `fetch` and `verify` on a client of eight cores. It sees a circuit's state up to 2 s late, or 0.4 s near the start and the end.
- Workers logged each save. `benchmarks/time_spent.py` makes the tables from all three.

## 400 machines in two minutes

A release build at `d5d6f61e`, and no fault. Nine machines of eight cores stored, in three zones, with `search=no`. The other 391 had one core.
All 300 results were final after 116 s, and valid. **They have 6,630,074 two-qubit gates, which misses 6,628,089 by 0.03%.**

| Seconds from the start of `submit` | Of | Half | 90% | The last |
|---|--:|--:|--:|--:|
| A circuit is open | 300 | 5.2 | 5.2 | 7.0 |
| A machine searches | 391 | 3.4 | 5.4 | 8.4 |
| A machine's first save | 391 | 4.7 | 13.4 | 28.3 |
| A circuit's first checked gain | 300 | 8.0 | 18.4 | 26.3 |
| A machine's last save | 391 | 115.7 | 115.9 | 115.9 |
| A circuit is final | 300 | 115.3 | 116.4 | 116.4 |

| Command | Began | Ended | Exit code |
|---|--:|--:|--:|
| submit | 0.0 | 5.13 | 0 |
| fetch | 116.39 | 139.15 | 0 |
| verify | 139.15 | 158.42 | 0 |

| Milliseconds | Of | Typical | Slowest 1% | The slowest |
|---|--:|--:|--:|--:|
| The whole save | 32,960 | 28 | 1,000 | 5,400 |
| Admission by the steward | 32,960 | 4 | 655 | 5,200 |
| The store | 32,960 | 21 | 623 | 2,770 |

| Core-seconds up to 116 s | 9 that store | 391 that only search |
|---|--:|--:|
| Search | 0 (0.0%) | 41,016 (89.6%) |
| Idle: no call to serve | 4,318 (51.1%) | 0 (0.0%) |
| Outside the node: network, kernel and sampler | 795 (9.4%) | 1,118 (2.4%) |
| Replicas: checking and storing diffs | 1,600 (18.9%) | 0 (0.0%) |
| Idle: before the first tile | 0 (0.0%) | 1,365 (3.0%) |
| Calls, TLS, control and libraries | 472 (5.6%) | 670 (1.5%) |
| Taken by the host | 395 (4.7%) | 562 (1.2%) |
| Idle: between tiles | 0 (0.0%) | 708 (1.5%) |
| Stewards: extraction and tiles | 457 (5.4%) | 0 (0.0%) |
| Owners: reading, checking and writing | 280 (3.3%) | 77 (0.2%) |
| Idle: after the last tile | 0 (0.0%) | 236 (0.5%) |
| Waiting for the disk | 73 (0.9%) | 1 (0.0%) |
| Other and short-lived threads | 59 (0.7%) | 14 (0.0%) |

| The median machine; the highest | that store | that only search |
|---|--:|--:|
| Busy cores, on average | 3.52; 4.29 | 0.94; 0.97 |
| Busy cores, in the worst ten seconds | 6.28; 7.51 | 1.00; 1.00 |
| Sent, MB a second | 29.98; 35.72 | 0.08; 0.45 |
| Written, MB a second | 30.85; 41.32 | 0.72; 1.19 |
| The disk is busy, % of the time | 16.15; 21.95 | 0.08; 0.17 |
| Peak memory, GiB | 7.21; 9.46 | 0.30; 0.78 |
| Replicas on disk, GiB | 2.62; 3.50 | 0.00; 0.00 |
