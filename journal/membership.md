# How a node knows what it holds

[Control](control.md) has since replaced the catalogue, and [founding](founding.md) and [finding nodes](finding-nodes.md) the list of nodes. The last two sections still hold.

## The problem

A node with an empty disk must get its circuits back. A node that was down while a job was deleted must drop
it. A job must be able to start while two of five machines are dead. There is no master to ask.

## Options

| Option | Why not, or why |
|---|---|
| Recompute rendezvous hashing from the cluster file | Adding a node would move replicas, and a move is a reconfiguration, which the store does not have. |
| Open a group when a peer or client first mentions it | An idle group is silent, so a wiped node would stay one copy short without anyone knowing. A worker with an old job record would also bring a deleted group back. |
| List each group in the catalogue, with its replicas' names | Chosen. One note for each circuit, one tombstone for each job, and they commute. Every node reads the catalogue anyway. |

These were weighed on their failure cases and not built side by side. Each node also keeps a checksummed copy of
its own groups' entries, so it can serve them while the catalogue is out of reach.

The time between one node's polls is 1 ms for each node in the cluster, and at least 200 ms. The catalogue's five
replicas together so see at most about 1,000 polls a second at any size, and a poll with nothing new is a few
dozen bytes. The job layer watches its host's copy and does not poll.

## Founding

The catch-up rule says that a replica which has just started trusts nothing until it has copied from three
caught-up peers or from all four. For a brand-new group with two nodes dead, nobody could ever be first. My first
idea was a one-shot "you are new, and empty is right" message, safe only because it would never be retried. The
store's version is better: the creator collects the nodes' start IDs before it sends any record, and the message
lists them. A node that has restarted since is not listed, so the message can be late or repeated.

The same round of calls shows which nodes are dead, so a new group passes over them when there are others. The
catalogue has no creator, which is why a cluster's first start needs all five of its nodes.

## Keys

One key for all nodes and one for all clients, from an authority whose key is thrown away. A key for each node
would allow revoking one, but 1,000 machines would each need a different file, and adding a node would need the
authority's key kept somewhere. What per-node names would have caught, two entries that lead to one process and
so fake a second replica, is caught by the greeting: a caller names the node it wants, and a node answers to its
own name only.

## Local clusters

A process ID in a file can be reused, and `cluster down` would then kill a stranger. So `cluster up` locks the
`pid` file and hands it to the node as standard input; the lock lives exactly as long as the process.

Ports are drawn below the range that the kernel gives to outgoing connections. I assumed that testing a port just
before starting the node was enough. With 18 tests starting clusters at once, one run in five lost that race. A
node that fails to start is now tried again, on another port if its own is taken, and running nodes pick up the
changed cluster file by themselves. Eight nodes are ready in 0.2 s.
