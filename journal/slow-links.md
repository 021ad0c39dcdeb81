# Nodes behind slow links

**Problem.** With two of eight nodes at 50 kB/s, a job of 12 s on six circuits removed 36,306 gates, against 41,479 with the two dead. Only 125 kB/s had been tried.
`benchmarks/slow_links.py` gives each node a network namespace, and shapes both ends of its cable.

A new group takes the five nodes that answer a short call in time, and a short call passes an idle narrow link at once. So such nodes got replicas, and one time in
four the steward's seat. The library alone then took seconds to reach them.

| Option | |
|---|---|
| Judge a link by its traffic | Knows only after the first groups are placed, and those are the whole of a short job |
| Nodes measure their links while idle | Traffic and state on every pair, for ever |
| **The first call to a node carries 24 KiB** | A narrow link then misses the 150 ms that a group waits for stragglers, and is passed over like a dead one |

The verdict is relative to the majority, so a client that is itself behind a slow link passes nobody over. It lasts 15 s, and also sends the client's requests to
other replicas first. The answer lists the node's libraries, which spares the upload.

Gates removed in 12 s, on four cores of the busy server. *Late* harms the first two replicas of the largest circuit about a second into the job.

| Input | Harm | Dead | Slow | Slow, of dead, on average |
|---|---|---|---|--:|
| Six circuits | From the start, before this change | 41,479 | 36,306 | 87.5% |
| | From the start | 43,094; 42,906; 43,262; 42,014; 43,441 | 42,230; 42,784; 41,886; 41,601; 42,139 | 98.1% |
| | Late | 43,206; 41,766; 42,212; 43,325; 41,056 | 41,371; **37,867**; 41,900; 42,668; 41,762 | 97.2% |
| 100,000 gates | From the start | 21,629; 22,509; 20,224; 22,170; 22,292 | 22,163; 22,372; 20,985; **20,826**; 22,648 | 100.2% |
| | Late | 22,703; 22,600; 22,420; 22,664; 22,800 | 22,098; **21,347**; 21,930; **21,145**; 22,115 | 96.0% |

No result was stale. The five runs span three builds and loads of 30 to 180. Four of the twenty pairs, in bold, are under 95%; runs with the two dead differ among
themselves by up to 10%.

What is left in the late case is the takeover. In three traces it began about 3 s after the links had narrowed, since the steward looks silent and its successor
must be sure of its own link. A killed process refuses connections, and is replaced at once. Workers behind the slow links also still take first passes, and lose them after 2.5 s.

## Once control placed the groups

The ballast went with the client's placement. Control knew only of late heartbeats, which are short, so two of seven circuits came back unsearched.

| Option | |
|---|---|
| The leader pads its orders | 24 MB from one machine for a thousand nodes. And a leader that is itself behind the slow link learns nothing. |
| Nodes test their links all the time | As above: it is for ever, and still misses a link that has just narrowed. |
| **Before it places a group, the leader has each node send the ballast to a peer** | One call and one short report for each node, at most once in 15 s, and none in an idle cluster or one of five. |

Only the last was built. A node tries up to three peers, since the peer may be the slow one. Slow nodes are then taken last, for seats and for circuits to own, unless they are over a third of all.
Up to 128 nodes, new groups wait for the verdicts. A larger cluster goes by the last ones, so its first groups after a quiet time are placed blind.

A slow node keeps its vote, and a slow leader its lead. An overloaded leader would fail the test too, and an election is the last thing that it needs.
The limit of 200 ms is absolute, so a node with a round trip of over 100 ms to all three peers also counts as slow.
