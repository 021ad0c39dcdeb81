# Control's state machine and planner

## The problem

Membership, a group's place, the current round, a job's existence and its result each had a protocol of their own on top of a grow-only set.
Those protocols hold a third of all bugs found. One log can decide all five. This entry is about what is in that log.

## Decisions

| Question | Chosen | Against |
|---|---|---|
| Where are nodes chosen? | On the leader. A command names its nodes, and `apply` only checks them. | Choosing inside `apply` needs no retries. But then the placer is part of the stored format, and a better one would replay an old log into another state. |
| Time | Each proposal carries the cluster's time, which only rises. An empty one follows after a second while a job runs, and else after a minute. | A tick each second is a sync on nine disks for ever, in an idle cluster too. |
| Heartbeats | They stay in the leader's memory. Only a change is logged, with the time at which a node fell silent. | With nothing logged, each new leader would begin the wait for repair again, and frequent elections would put it off for good. |
| A new or paused leader | It listens for four seconds before it judges anyone. | After an outage of control, a node that came back meanwhile would lose all its seats at once. |
| Deleted jobs | Jobs are numbered within an epoch, which each leader draws anew. A job is deleted if its number has been given and it is not listed. | Tombstones grew to 19 MB. "Not listed means deleted" needs none, but after a restore it deletes every job that control has forgotten. |
| Rounds | A round replaces any consecutive regions, and names them, which makes it a compare-and-swap. | Rounds of the whole circuit are a special case. They would pause 60 million gates to move one seam. |
| A lost majority | Its first survivor seeds a successor, and all of its holders merge their logs into that. | Leaving it to the owner does not cover finished results, which have none. |
| A seat that moves | The old holder stays listed until it has merged its log. A drain moves one seat at a time, and only of a whole group. | Dropping it at once leaves a record that three had saved on two disks. |
| Fewer than five machines | The group has fewer seats, and gains more later. | With five seats and two vacant, no replica that restarts would find three peers to catch up from. |
| What a node reads | Its own groups that have changed since its last read, its circuits, and the list of jobs | Every node read the whole catalogue. |

Every command may come late or twice. A seeded test sends random ones so, among deaths and returns. It checks that a refusal changes nothing, that a
second try changes nothing, that no best, round or generation goes back, and that all groups are whole once the faults stop.

## On the log

The leader has one proposal under way at a time. So it places and plans on the latest state, and all that is asked meanwhile shares one sync.
A heartbeat is answered from the leader's own state. Only a node's first to each leader asks the other voters, to check that the node's history is the cluster's.

Five scenarios run the real log, planner and links on simulated machines, with replicas that copy at once. Each passed 60 seeds: all nine first voters die
two at a time; the leader's zone goes; a leader is killed, paused and cut off, and a client is served again within 5 s; a blackout that one machine of eight does not
survive; and folders from an undone history return.

**A wrong guess:** the epoch was first to change only at a restore. But nobody announces a whole restore, and from inside it looks like a blackout.

After a forced recovery, every node that had read a lost decision first counted as foreign, though its replicas were sound. See [recovery](recovery.md).

## What a second reader found

The seeded test had missed all of these, since its replicas always catch up. These are mended, each with a test:

- Two dead holders and an empty one left a group with neither repair nor a successor.
- A dead node was forgotten after a day, though it might hold a lost group's last copy.
- An owner kept its fence when another folder took its node's name.
- A late `Succeed` could vacate a group that had its majority back, and an abandoned group could be placed again with no seats.

Three more needed a field in a command. `Release` names which loss of a seat it is of, `Join` and `Report` carry the node's count of starts, and `Place` its owner's fence.

## Cost

From the `night` example, on one core of a busy machine, with three zones and one plan a second. It leaves out the network and the log.

| Nodes, groups | Placing all | A snapshot | A quiet second | A second of repair after a zone is lost |
|---|--:|--:|--:|--:|
| 1,000, 3,600 | 0.1 s | 318 kB | 22 ms | 38 ms |
| 10,000, 36,000 | 13 s | 3.3 MB | 370 ms | 1,240 ms |

At 1,000 nodes that is 2 to 4% of a core. At 10,000 the planner's pass over all groups, and the placer's over all nodes for each seat, fill one.
Keeping each zone's nodes ordered by load, and visiting only the groups of nodes that have changed, would remove both. Neither pays at the size that we aim for.
