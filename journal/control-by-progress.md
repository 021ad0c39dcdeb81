# Control on slow links and disks, and with its leader gone

A review and a stress test found five ways in which control stopped or dawdled while a majority ran. Simulated figures are from `consensus/tests/faults/slowness.rs`, over 20 seeds.
Real ones are from five nodes as processes on four cores of a loaded machine, in a development build.

## A call fails on silence

Each call had 3 s, whatever its size. At 100 kB/s an entry of 350 kB never arrived, while heartbeats kept the leader in office.

| Option | |
|---|---|
| A limit that grows with the size | It must guess the slowest link, and then waits minutes for a dead peer. |
| Pings beside the call | They show that the peer lives, and not that this connection does. |
| **The transport fails on silence, and the callee limits its own work** | Taken. The transport did so already. Once a call has arrived, its answer does not depend on the link, so 15 s fit all. |

Without the callee's limit, a call to a stalled disk would never end, and openraft keeps every entry in memory until it does. A proposal waits for as long as its node leads, up to ten minutes.

Two more things crowded a slow link. A client sent its whole request to every voter four times a second while it waited, and now asks them only who leads. And a heartbeat waited behind chunks of 64 kB, so a large call has a connection of its own.

With 3 Mbit/s to four followers together, a job of 10,000 files was listed after 7.7 s under the same leader. Before, that took 19.4 s and an election. Each ran once. The client's `--timeout` still counts the whole wait, and the usual 10 s were too few in one run.

## A copy is progress

A member that acknowledged nothing for 15 s counted as stalled, so with a large state no voter could be replaced. The leader now counts each chunk that it sends. That was not enough: a new member fetches the log at the gate, and from any voter.
So it answers the leader's calls with the number of parts that it has.

## A truce after each vote

An election takes four syncs in a row, and openraft stands again after 0.8 to 1.4 s. Its timeouts are fixed at the start. But each of its elections begins with a pre-vote. So after a node has synced a vote, it neither asks for nor answers any for four times as long as that
sync took, and for at least 0.4 s, doubled with each failed election. That is at most 16 s, and ends once a leader is known. A new leader also waits so long for its first answers.

| Each sync takes up to | 0.5 s | 1 s | 2 s | 4 s |
|---|--:|--:|--:|--:|
| From a leader's death to three commits, median | 4.9 s | 7.3 s | 12.5 s | 21.5 s |
| The longest | 6.1 s | 8.6 s | 18.7 s | 29.9 s |
| With all but the truce, the median of three seeds | 4.6 s | 11.6 s | 31.1 s | Not run |

## A leader whose disk has stalled

The leader's own synced length now goes into the rule that finds stalled followers. After 15 s it loses its vote if there is a spare, and otherwise hands over. That also bounds its queue of unwritten entries: a follower has one page under way at a time.

## Any voter relays

After a call to the leader has failed, a request goes to one other voter at a time, which passes it on. It takes one hop, and a voter has at most 512 under way. The voter calls with the nodes' key, so it first checks the inner request against the caller's.
Relaying always would add a hop to every heartbeat that first asks a follower.

A client and two workers that reached only the four followers could begin no job. Now they can at once, and `status` names the leader. In both runs the first job was still not searched, and the second was. The workers could not reach one of its replicas either.

## A leader that is gone needs no lease

A busy leader may stall for 2 s, so a silent one cannot be replaced sooner. But a refused connection shows that the process is gone. A follower that has heard nothing for 400 ms asks the leader for its report. If the connection is refused, or a new process answers from the gate,
it drops its lease and asks for pre-votes. A majority must see the same, so one follower behind a firewall deposes nobody.

| The leader is | Before | Median | Longest | Real: until `jobs` answers, three runs |
|---|--:|--:|--:|--:|
| Killed | 2.5 s | 0.80 s | 0.86 s | 0.78 s |
| Killed, and started again at once | | 0.30 s | 0.36 s | |
| Paused, unplugged or cut off | 2.5 s | 2.5 s | 2.7 s | 2.66 s |

Jobs of 2, 3 and 5 s that began as the leader was killed all succeeded. With a paused leader that of 5 s did, and the shorter two failed: the aim of 1.5 s is missed for a machine that vanishes in silence.

**A wrong guess:** that any error of the transport would do. It calls a peer down after 1.5 s of silence, which would have made an election of each pause of that length.

openraft does not renew a lease that was dropped. So after a false alarm that follower stands after 0.8 to 1.4 s for the rest of the term, and needs a majority of its like to win. Reads never rest on the lease.

## Checks

With the fixes switched off, each one's test fails. Narrow links and syncs of up to 4 s are now among the random faults, and 200 seeds with 468 and 442 of them lost nothing. The start-up check decides as before, so its model is unchanged.
