# Finding nodes without a list

## The problem

Every process read addresses from the cluster file, and a node with an old file was a fault with its own calls, states and advice. Now control knows the addresses. But control has to be found first, it may be away,
and a copied or restored cluster has a log in which every address is wrong.

## Decisions

| Question | Chosen | Against |
|---|---|---|
| The file's address, or control's? | Both. The file's gets a head start of 250 ms, and the other gets it after a wrong node has answered. | Control's alone strands a client behind a tunnel, and a cluster whose addresses have all changed. The file's alone is the old fault. |
| How the log names a voter | `NAME@HOST:PORT` | With the address alone, a voter's entry in the file cannot be looked up. |
| Control's connections | Their own, 24 at most for a process, the least lately used dropped | On the replicas' connection a heartbeat takes turns with every lane of 64 KiB chunks, behind 256 KiB in the kernel. |
| Whom to ask for the leader | In each quarter second its likeliest voter and a few others, fewer in a larger cluster. Then listed nodes in random order, ever more rarely. | See below. |
| While control is away | A node stores the voters and its peers' addresses in its file `member`. | |
| When all listed nodes are gone | Commands note unlisted voters beside the cluster file. | Editing the file itself would surprise whoever manages it. |

## Asking for the leader

Nodes from a hosts file whose first three never start, as processes on four cores that other work shared. Each figure is one run.

| How a node searches | Nodes | Founded | A client is served after the leader is killed | Connections of a node with no vote |
|---|--:|---|--:|--:|
| All voters, and one new listed node, four times a second | 37 | In 9.6 s | 2.9 s | 43 |
| | 297 | Not in 2.5 minutes | | |
| The gap between new nodes doubles, and idle connections go | 37 | In 11.2 s | 2.7 s | 2 |
| | 147 | In 33 s | Over 20 s | 2 |
| Also only two voters at a time, at this size | 147 | In 33 s | 7.2 s | 2 |

Starting 147 nodes takes about 70 core-seconds of that founding. Once idle, a voter has 3 connections, and the leader 156 and 4% of a core.

**Wrong guess:** that four handshakes a second cost a node nothing. On its own core they do not. But a node that is slow to answer is taken for silent, so the search moves on, and the load feeds itself.
Likewise each voter would get 4,000 calls a second from 1,000 nodes, just when it has an election to win. Nothing above 147 nodes has been run since.
