# Owners are judged by their progress, and every job ends

## The problem

Control replaced an owner only when its node's heartbeats stopped. With one frozen disk, a job of 30 s was still running 700 s late, and `status` called the node ready.
An owner that reached the leader but not its files left a job of 10 s running 752 s late. When all large workers had gone, a circuit waited for room for ever.
In each case killing the node, which is the worse fault, ended the job in seconds.

## What counts as progress

Only the chosen option was built. The others lost on paper.

| Option | |
|---|---|
| Replace an owner that is past its deadline | The job is late by then. It also deposes one that is writing 60 million gates, and its successor begins anew. |
| Count the owner's own steps | One step takes a minute on a huge circuit. A circuit that has stopped gaining takes none, and meets its frozen disk or its lost files only at the deadline. |
| Let the owner resign when a wait lasts | It cannot tell whether another node would do better. If its replicas have died, it is the last holder of their gain. |
| **The node tries small tasks, and control compares** | Chosen |

Each second, or each third on a sound node that owns nothing, a node tries 20 naps of 5 ms, and four writes and a sync of a nameless file. It also calls the holders of its circuits' files.
A task that has missed its second five times, or a peer that has been silent as long, goes into the heartbeat. The tasks have the same size whatever the circuit, so slow work is never mistaken for a stall.
Steps are counted and not timed: one long pause of the process is one miss, and heartbeats already cover it.

Control then has one rule: a circuit moves from a hindered node to one that is not. So nothing moves where all disks are slow or all cores are busy, and a stall is only a reason to prefer another node for new replicas.
Silent peers hinder an owner only if they are most of a group, and control has heard them in the last 4 s. A fourth move in a row waits 5 s, and each further one twice as long, in case the circuit is what stalls its owners.

It does not see an owner that hangs by a bug of its own, nor a disk that is quick for small writes and slow for large ones.

## How a job ends that nobody can finish

| Option | |
|---|---|
| Fail the circuit at its deadline | An ending is for good. Tomorrow's workers could have made the result final in seconds. |
| A new ending that can be undone | It breaks "the first `Finish` wins", on which clients and the notes beside a result rely. |
| **Leave it running in the log, and call it postponed** | Chosen. The leader derives it from its last plan, so no format changes, and a wrong verdict costs one `wait`. |

## Losing an owner in the last seconds

Five storing nodes and three workers on four shared cores, three circuits of 200,000 gates, 60 s. All workers are killed 5 s before the deadline. One run each, so the counts tell nothing.

| Owners | The job ends |
|---|---|
| On the idlest nodes, which were the workers | 1.0 s late. A successor was named after 4.3 s, and needed 1.7 s more. |
| **On storing nodes** | 2.2 s early, as without a fault |

Keeping an owner's checked work for its successor was not built. It could save only those 1.7 s of 6, and would write and store each result twice.
It would save more on a circuit of millions of gates, and those are the first to get a storing node.

Storing nodes cannot own everything. Nine with one core each would check for 400 workers. And with only the sum of their memory as the limit, an owner on one of five small nodes left no room
for its own replica, so its circuit never opened. So each keeps its share of the replicas' memory free, and owns what eight workers find for each of its cores.

The other owners, and those in a zone that goes, are covered by time: a result is ready early enough for a takeover. That costs 1 to 2% of a night's search, at its end, where it gains least. Its cost in gates was not measured.
A job of under 10 minutes gives storing nodes less than a takeover needs, so losing one of those in its last seconds still makes it a few seconds late.

## Results

| | Before | Now |
|---|---|---|
| A frozen disk, in a job of 30 s | Running 700 s late | On time |
| An owner cut from its files, in a job of 10 s | Running 752 s late | On time |
| All large workers gone | Running until one joins | Ends 1 s after its deadline, with the cause |

The cut was made on a storing owner, since no worker owns a circuit in that small job any more.
Of 40 simulated jobs of 30 s whose owner and one more node had a lasting fault, all were final, and 39 within a second of their deadline. The other, with two disks whose syncs took up to 8 s, was 3.9 s late. I did not find why.
An owner that is killed or paused 2.5 s before the deadline of a job of 20 s makes it 1.8 or 3.0 s late.

## A killed owner

Control waited 4 s for the heartbeats of a killed node, though it had seen that node's connection close. A circuit now gets a new owner once its node has hung up and has not called again for half a second.
The node keeps its seats and its vote for the 4 s. A wrong guess costs one takeover.

| Option | |
|---|---|
| Shorten the 4 s near a deadline | A busy machine is 2 s late just when it writes its results. Its successor would begin anew. |
| **Go by the closed connection** | Chosen. It does nothing for a machine that is paused or unplugged, or for an owner that also leads control. |

A simulated job of 30 s whose owner is killed 2.5 s before its deadline was 1.9 s late. It is now on time, on six seeds of six.

## A leader that crawls

Other changes gave the 40 simulated jobs new paths, and then one was 15 s late. Its leader reached just four of the eight other voters, and its own syncs took up to 8 s.
So each proposal waited for its disk, and `Finish` took 16 s. A leader handed over only after 15 s with no progress at all, and this one always made some.

A leader now also hands over if its last proposal took a second and its node has stalled, to a voter that has not.
That was too narrow. On the next paths a job was 17 s late, with a cut leader and a slow disk on another node. So a leader whose proposals are slow also hands over if it misses a voter whose heartbeats arrive. All 40 jobs are then within a second of their deadline.
The job that was 3.9 s late had slow disks too, but its path is gone, so I cannot show that the cause was the same.

With syncs of up to 4 s the handover can take over 15 s, which is the aim: a sync that is quick by chance clears the stall. Its test missed that limit on one seed of three, and for a while allowed 40 s. It has the 15 s again: on today's paths its seeds take 6.1, 8.9 and 9.6 s. The cause of the miss remains, so another path may fail it.
