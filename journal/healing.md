# Healing

How a node's replicas follow control's orders. [Seats with generations](seats-with-generations.md) has the store's part.

## One goal and one phase for each log

Orders give each log a goal: serve it in some seat and generation, merge it, remove it, or leave it. `host/plan.rs` maps the goal and the log's phase to the next step, with no I/O, and a test walks all pairs.
The reconciler only carries steps out. Orders can then come in any sequence, or twice, and a step that fails is simply planned again.

Nothing is removed for being absent from the orders. A restored control knows nothing of later jobs, and their logs may be all that is left. Removal takes the register's word that the job was deleted, or a finished merge.

## A successor keeps its group's ID

The design gave a group that had lost its majority a successor with a new ID, and a table from old IDs to new. But a circuit's group ID is the hash of its root, rounds and results name groups by ID, and
every reader would have had to resolve them. Raising all five generations at once fences the former holders just as well, and they merge as after any move. No record changes, and there is no table.

The price is that a majority under the same ID may lack a saved record. So control lists the holders that it went on without, and reads are marked stale meanwhile.

**A wrong guess:** that the mark may go once fewer than three are unheard, since a saved record was on three. That trusts the disk of the one which has merged. `every_former_holder_must_be_heard` has the
run in which two of the three were restored from older copies. The mark now stays until each has merged or is given up.

**Not solved:** three former holders that are cut off still answer as a majority. Only leases would stop that, and then every read would depend on control and on clocks. A read of a job's circuit asks control anyway.

## Founding needs no round among the replicas

A creator used to collect five start IDs and send them back, so that a wiped node could not take itself for a founder. Orders show the same: a seat that appears after a start's first orders
cannot have been held by an earlier start. Founding is one proposal.

## A replica that has only restarted is not reported as behind

At first each start reported all of its replicas as behind, until they had caught up. After a blackout that was every replica, and control had none left to give a dead node's seats away by, or to found a successor on. A node
now reports a replica only if it is stopped, began empty or is held back, for 10 s. Safety never rested on these reports: a new holder still needs three caught-up peers, or all four.

## Placement doubts a node long before it is down

A node counts as down after 4 s, and a group that was placed meanwhile began with a dead seat. The leader holds each heartbeat for a second, so it sees a killed node's connection close at once. Such a node, or one
that is a second late, is now taken last. The same doubt keeps the leader from choosing voters of whom most have just died.

One full disk among five machines made control refuse every group, since it wanted five seats. Such a group now gets four, and its fifth later.

## Retired logs rest

[Quiet nodes](quiet-nodes.md) rejected opening a replica on demand, since opening is a start, and one dead machine would then block every old job. Two things have changed: dead machines are replaced, and results are files, which a
lone replica serves. A start now takes a retired group's figures from a summary beside its log, and opens the log when it is asked for, or later in the background. A running node still only sleeps.

Blobs of files stay in the log, and memory has their offsets. A folder of files beside the log would have needed its own syncs, scrub and repair.

**A wrong guess:** that a log of the right size is good enough to count unread. Four nodes that had lost their rule libraries then said that they were ready, and wiping the fifth lost the job. A log now rests only if its
library is intact and it has not been written since its summary.

## Measurements

`benchmarks/healing.py`, with all nodes on four cores of a busy server, 26 groups, and `repair-after` at 5 s. No trial lost anything.

| Trial | Every group is whole after |
|---|---|
| 16 of 24 nodes are destroyed, two at a time | 6.1 to 7.4 s for each pair |
| One of three zones is destroyed | 6.5 s |
| Three of a searched group's five are destroyed | 6.5 s |
| A zone is paused for 25 s, with the usual minute | 1.9 s, and no copy |

| Nights kept, each of 3 million gates in 300 circuits | Logs on a node | Start | Memory after it |
|---|---:|---:|---:|
| 1 | 308 | 0.95 s | 66 MB |
| 7 | 2,156 | 1.43 s | 78 MB |

A node that ran one night had 236 MB afterwards, and one that ran six had 482 MB. How much of that is its cache of rewrites is not known. Replicas of 212 MB of files peaked at 60 MB.

`benchmarks/fleet.py` has what faults cost a job. Nine nodes ran on three cores of a busy server, one core for each zone, so a lost zone took its core with it. The job had 60,000 gates and 45 s.

| The leader's zone is lost at | Removed without the fault | With it | Slowest save | Whole after |
|--:|--:|--:|--:|--:|
| 15 s | 15,998 | 15,999 | 1.04 s | 10.3 s |
| 24 s | 16,079 | 16,195 | 0.96 s | 11.4 s |
| 31 s | 16,292 | 16,005 | 0.97 s | 10.4 s |

That is 99.6% on average, and 98.2% at worst. Runs without the fault differ by 1.8%, so three pairs do not show that 99% always remains.

With 24 nodes on 32 quiet cores, it did in six pairs of six (`--trials zones zone_lost --gates 2M --circuits 30 --seconds 35`). The two builds took turns, and every result was final and verified.

| Build | Lost at | Removed without the fault | With it | Share | Slowest save | Whole after |
|---|--:|--:|--:|--:|--:|--:|
| `35a4a57b` | 34 s | 519,164 | 523,186 | 100.8% | 1.03 s | 10.1 s |
| `565641bc` | 10 s | 523,352 | 519,214 | 99.2% | 0.96 s | 9.1 s |
| `35a4a57b` | 4 s | 524,987 | 520,528 | 99.2% | 0.84 s | 9.0 s |
| `565641bc` | 4 s | 524,201 | 523,401 | 99.8% | 1.05 s | 9.1 s |
| `35a4a57b` | 15 s | 526,341 | 523,589 | 99.5% | 0.90 s | 9.0 s |
| `565641bc` | 35 s | 526,227 | 525,485 | 99.9% | 0.86 s | 9.0 s |

The losses at 34 and 35 s came too late to cost any search. One run of 10 s on four busy cores, whose leader's zone was lost 2 s before the end, wrote a stale result, and so failed the trial. An election takes longer than that.

`--trials attrition` now begins a job before each loss. Three runs of a development build of `333cc305` on four busy cores, with 20,000 or 60,000 gates a job, ended with 50 to 70 groups. Nothing was lost or stale, and all were whole 5.9 to 12.2 s after each pair died.
