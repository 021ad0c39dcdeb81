# The night on 400 machines, under every kind of fault

## The question

The night is 130 core-hours, and processes on one machine share a disk and a page cache, so they cannot lose power or fill a disk one at a time. One machine leaves this open:
**are all 300 results final and on time on 400 machines, from a client of two cores and 2 GiB, when machines lose power, a disk fills, 40 are cut off and 40 destroyed? And how many gates are left after 20 minutes, and after 4?**
The release's count, 6,628,089, is of 400 machines, so no smaller cluster compares with it.

## The runs

One run of each, one after the other on one cluster, with a release build at `c6257dd2`. The batch was `generate --night`, with the library imported from `nam_325_ecc.json` and no zones. Neither job carried anything.
The machines' processors differ by up to a factor of two, and their traffic takes some of their cores.

| Seconds into the longer job | Fault |
|--:|---|
| 196 | Ten machines lose power, and start again after 20 s |
| 256 | One disk is filled, for good. Its node stopped, was started again, and stopped again. |
| 316 | The first leader of control loses power, and starts again after 21 s |
| 436 | 40 machines are cut off for a minute |
| 616 | 40 others are destroyed |

| | `submit --time 4m`, no fault | `optimize --time 20m`, from two cores and 2 GiB | 0.2.0's figure, 20 minutes with other faults |
|---|--:|--:|--:|
| Left, of 14,648,732 | 6,593,451 | 6,473,103 | 6,628,089 |
| Routed, of 3,797,342 | 1,046,281 | 969,161 | 1,108,891 |
| Unrouted, of 10,851,390 | 5,547,170 | 5,503,942 | 5,519,198 |
| Ended after | 237 s | 1,190 s | 1,186 s |
| Stale or failed | None | None | None |
| The client | 4.2 s, 261 MiB | 520 MiB | 6,170 MiB |
| Saved gain redone or undone | 2.0% | 3.1% | 3.4% |
| Proofs | 1.31 GiB | 1.69 GiB | 1.55 GiB |
| `verify`, all valid | 38 s on six cores | 38 s on eight | 35 s on eight |

The first worker of the shorter job had a tile after 1.6 s, half of them after 3.5 s and the last after 29 s. Its `fetch` took 42 s more. Fetched again after all the faults, it gave the same bytes.
No group was short at the end, and the nodes had peaked at a median of 778 MiB, and 1,596 at most.

The answer to the first question is yes. Four minutes do beat the earlier twenty, if the `fetch` is not counted. **Twenty minutes leave 2.3% fewer, and the aim was 5%.** Routed circuits have 12.6% fewer, and the others only 0.3%.

The longer job is slower at first: after 240 s it had 6,796,436 left, and it passed 6,628,089 only after 637 s. It plans its time, so a job that is stopped early does not match a shorter one.

**Open.** One steward still had all of its core 95 s after the job's end, on a node that had hardly searched in the job's last minute. No result was late for it. The cause was not found.
