# The fixed cost of a circuit, and ending hundreds on time

## Where the time goes

A circuit of four gates takes 25 to 30 ms of a core on its five nodes together. Search is about a tenth of that. The threads of connections and Raft take 35%, the replicas 28%, and the roles 25%. The profile is flat, and a third of it is in the kernel. So the cost is the count of messages. For each of 500 circuits there were:

| Count | What |
|--:|---|
| 136 and 24 | Statuses and other messages between replicas. Every replica acknowledges each save to all, and a founding takes about 55. |
| 102 | Rounds of replicas |
| 39 | Quotes, for which owners and wardens poll |
| 29 | Statuses and tallies for the report |
| 18 | Reads of the best |
| 19 | Calls to control, and among its voters |
| 10 | Saves |
| 5 | Reads of all notes of its group of files |

With 1,500 circuits on two cores, the nodes' own work took 50 of the first 60 core-seconds. The plan gave each result 10 ms of a whole core for each node. So all circuits closed at once, shared the cores, and nearly none was final before the deadline.

## What changed

- **The plan measures its share of a core** (`owner/src/hosting/share.rs`). A node with 20 owners or more computes for 15 ms every 2 s, and stretches those 10 ms by how long that took. The ends are spread over at most a quarter of the job for that.
- **Questions give way to the work that they wait for.** The pauses of a drain, of the last looks and of a closing's watch grow with the lag. A quiet region is asked a quarter as often, and long orders are followed by twice the pause.
- Unpacking a small file no longer allocates a MiB.

The changes were not measured one by one. Each figure is from one run of a development build, on a machine at a load of 100 to 470.

| | Before | After |
|---|--:|--:|
| 1,500 circuits of 60 gates in 40 s on two cores: seconds until all are final | 44.8 | 38.6 |
| The same: core-seconds of the nodes' own work | 78 | 68 |
| 1,000 tiny circuits in 15 s on four cores: seconds | 15.1 to 15.6 | 14.7 to 15.5 |
| The same: how many gained | 469, 538, 585, 763 | 275, 305, 392, 404, 553, 628 |

The run of 38.6 s had neither the drain's pause nor the allocator's settings.

**Being on time costs search.** In the second job about 28% fewer circuits gained, and its processor time did not fall. The earlier ends account for about 12%. I did not find whether the rest is noise, or comes of the longer pauses.

## What failed, and what stands in the way

- **Polling was not the main cost.** The first 30 s of the 1,500 took 53 core-seconds before and after. Less would need fewer acknowledgements for each save, or one group for many tiny circuits.
- **With 56 busy loops beside five storing nodes, the job still ends late:** 89 s of 60 with 203,061 two-qubit gates left, in one run. Earlier runs had 77 s and 225,530, and 0.4.0 had 73 s and 197,725. Those nodes have six owners each, so the stretch does not apply, and the lag ends a search at most a tenth of the job sooner. That case was not profiled.
- **The copies of a short job still take 70% more disk.** A pause of a fifth of the job's age between them, in place of a twentieth, delayed a report by 9 s, and `each_best_that_is_reported_in_the_last_15_s_is_stored` failed. A twelfth passes that test. Its saving was not measured, so it was left out.
- The round trips of a job's start and end were not touched.
