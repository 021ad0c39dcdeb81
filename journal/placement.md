# Where a group's five replicas go

## The problem

Rendezvous hashing gives each group five random machines. It knows no zones, and learns that a node is full only by asking it.
A night on 400 machines that lost 40 lost the majority of five groups.

## Options

Figures are from `cargo run --release -p regraft-control --example night -- NODES GROUPS ZONES`: sizes spread evenly over the logarithm
from 1,000 to 700,000 gates, largest first, and 2,000 random losses. The rows for random machines come from a separate script with the same sizes.
"Hit" is the chance that the loss takes three replicas of some group.

| Nodes, groups, zones | Placement | Sets of five | Most peers | Fullest node over the mean | Hit by 5% | Hit by 10% |
|---|---|--:|--:|--:|--:|--:|
| 403, 600, none | Random machines | 600 | 67 | 4.20 | 45% | 99% |
| | Least loaded (slack 0) | 566 | 30 | 1.00 | 34% | 96% |
| | **Copysets, slack 0.25** | 82 | 7 | 1.16 | 7% | 49% |
| | Copysets, slack 1 | 81 | 7 | 1.99 | 7% | 49% |
| 1,000, 3,600, none | Random machines | 3,600 | 118 | 2.40 | 98% | 100% |
| 1,003, 3,600, three | Least loaded | 3,497 | 63 | 1.00 | 96% | 100% |
| | **Copysets, slack 0.25** | 202 | 7 | 1.11 | 21% | 84% |
| | Copysets, slack 1 | 201 | 7 | 1.25 | 21% | 84% |

With 24 nodes and 60 groups, losing three is a hit in about 25% of cases on random machines, 22% on the least loaded, and 4% with copysets.

A *copyset* is a set of five nodes that some group is on. The placer finds the five least loaded nodes, and then takes instead a copyset that has one
of them, if that is at most a quarter more loaded. Copysets are read off the groups, so nothing more is stored, and joins and deaths need no upkeep.
A fixed partition of the nodes would need both. Setting `COPYSET_SLACK` to 0 gives the least loaded.

## What it costs

- **The mean loss is the same.** A tenth of 403 machines takes 4.7 majorities on average under every option. Copysets make the loss rarer, and larger when it comes.
- **A dead node's groups have four sources,** not dozens. Their copies still go to many nodes, and checking them there is the slow part. Each source serves up to 32 groups at once.
- **Repair makes new copysets,** one for each node that takes a seat. They go when their jobs are deleted.
- The fullest node has 11 to 22% over the mean, unless one circuit alone is more than that.

It also keeps a node's replica peers at four to eight, however large the cluster is.

## Zones

Two seats in a zone is a limit that gives way only when no five machines with room can keep it. A hard limit would refuse every group once
a zone is down to one full machine. `Health::groups_in_one_zone` counts such groups, and the planner moves a seat when a better node appears.

## Wrong guesses

- Comparing only the most loaded node of each set left four of nine nodes idle until the other five were full, since any five must include a loaded one.
  The test that fills uneven nodes placed 300 groups where 340 fit. Shrinking the slack as nodes fill did not help by itself. Comparing the mean load too did.
- On 400 and 1,000 equal nodes, the least loaded five looked as good as copysets. That holds only when the number of nodes is a multiple of five, so that ties keep the first sets together.
