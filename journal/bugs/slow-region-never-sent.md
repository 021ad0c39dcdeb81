# A cut circuit was never sent over a slow link

**Found by** a tester of the record of requests, a model.

**How it showed.** With two of five nodes dead and a third at 50 kB/s, a job on a cut circuit ended with nothing sent.

**Cause.** A region's group had 10 s for each save, and was then given up for a new one on the same three nodes. The old one's replicas went on copying, so each try had less of the link than the last.
A whole circuit or a spare did the same after 30 s.

**Fix.** `Site::found` gives a group up only if a storing node outside it answers promptly. The next then has twice as long. A node also shows that it lives for each piece of a slow chunk, since a whole one of 64 KiB takes as long as it may be silent.

With `tc` at 50 kB/s each way, one run each:

| Gates, regions | Before | After |
|---|---|---|
| 200,000, 2 | not sent in 200 s | sent after 53 s |
| 500,000, 3 | not sent in 300 s | sent after 126 s |

**What failed.** Keeping the group only while most of its replicas answered within each 10 s. On a full link the client takes the slow node for down for a minute on end, while its peers still get through.

**Cost.** If a group's majority dies during the upload and there are no other nodes, the client waits for that group, where it used to try to found others.

**Left.** The link carries about three times the input, since the library and the gates reach the slow node from several senders. The search on such a cluster saves little, and may end with a fault.

**Tests.** `nor_is_it_while_a_chunk_of_the_call_trickles_out` (node), `a_slow_region_keeps_its_group_if_there_are_no_other_nodes` (regraft).
