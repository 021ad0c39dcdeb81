# What a node hears of the open regions

## The problem

Every node read every job's notes from the catalogue. With control's leader in its place, 3,600 regions and 1,000 nodes would be 3.6 million
records from one core in a job's first seconds, and again in its last minute. And a heartbeat each second would add seconds to a short job: its owner, its
replicas and its workers each hear of it in turn.

## Options

These were weighed on paper. Only the last was built.

| Option | Against it |
|---|---|
| Every node hears of every region, once | Nodes times circuits |
| A random sample with each heartbeat | A worker's circuit would come and go, and no region would be sure of a first pass. |
| Each region goes to a stretch of a ring of nodes | Workers could move only along the ring, so a surplus would spread slowly. |
| **A fixed lot for each node and region**, besides its holders and twelve wardens | The leader draws a lot for every open region in each answer that has news. |

The chance is 32 times the region's share of its job's open gates. So a region can draw 32 times the workers that its size would give it, and the last circuits of a job reach
every node. A test holds each node to between 20 and 160 regions with three circuits a node, on 100 nodes and on 600.

A posting is only an ID and two times. A node asks for the rest of those that are new to it, so the leader remembers nothing of what it has sent.

A region that is no longer posted need not have ended. While a job is uploaded its open gates grow and every chance shrinks, so a worker in a first pass would lose
its tile. It therefore asks about a region that it has in hand.

## Heartbeats wait for news

The leader holds a heartbeat for up to a second, and answers at once when a command concerns that node. News for all nodes waits 1 ms for each node,
so it causes at most 1,000 answers a second in a cluster of up to 1,000.

## Priorities

A weight on a job's quotes would not do: a fresh job gains far more in a second than an old one, so any weight either changes nothing or starves one of them.
Each thread has a place among all of the cluster instead, and places are dealt to priorities four to one. No message is needed but the list of priorities.
