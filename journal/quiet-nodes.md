# What a node spends when it is not searching

## Where a one-core node's time goes

I expected packets and syncs. Four one-core virtual machines stored the 2-million-gate circuit, for 24 workers and
45 s. Shares of the core, on the machine that also extracts:

| | 4a79daa, throughout | After this round's work on all crates, first 12 s | The same, third 12 s |
|---|---:|---:|---:|
| Replica | 32 to 40% | 38% | 14% |
| Extractor | 32 to 34% | 34% | 12% |
| Tunnel | 11 to 12% | 10% | 5% |
| Search | 2% | 4% | 58% |
| Two-qubit gates at the end | 625,918 | | 549,827 |

No time went to waiting for the disk. It was plain checking and extracting on a slow core, and about a tenth was the
kernel clearing fresh pages. With the [new index](store-stalls.md), the store's own code is 11% of the replica's
thread in a real run; the checker is 40% and page faults 18%. So I left the batch coding alone.

One start-up cost was the store's. A replica passes a root on after decoding it, so the five decodes took the time
of two. The client now offers the root to all five at once. I did not time that by itself.

## Chatter

Twenty-four workers hide what hundreds do. Reading the link's code, I found that a waiting call was pinged every
50 ms, since each pong began the count again, and that every link between replicas was pinged four times a second
while its timer ran at 40 a second. With 400 workers waiting on one node that is 8,000 pings a second.

| Source | Before | Now (da3b1f9) |
|---|---|---|
| A waiting call | 20 pings a second | The first after twice the link's usual latency; then the gaps triple, up to 10 ms for each node of the cluster |
| A link between replicas | 4 pings and 40 timers a second | One ping for each such longest gap |
| The catalogue | Each node polls; 1,000 reads a second in a large cluster | A read is held for 15 s, or until there is news |
| "Is an earlier replica live?" | 25 calls a second for each active group | None while one is acknowledging; otherwise the first is asked first |
| A peer unheard for 20 s | Down after 1.5 s | Up to 5 s more, by the cluster's size. Not tried on a large cluster. |

100 one-thread nodes on seven shared cores, for each node and second. The busy rows are 75 circuits, and there the new
build also saves more, because search had got better meanwhile.

| | Write calls | Wake-ups of the network's threads | Their time |
|---|---:|---:|---:|
| Idle, 4a79daa | 19.5 | 45 | |
| Idle, after | 3.6 | 10 | |
| Busy, 4a79daa | 222 | 263 | 26 ms |
| Busy, after | 135 | 173 | 19 ms |

What is left when busy is 123 messages: 57 acknowledgements, 12 entries, 36 calls and replies, 17 pings and pongs.

**Lazy acknowledgements: not built.** Each entry causes 20, and only 7 are urgent: those to its maker and to the
extractor's replica. But a group makes four entries a second, so the others would have to wait a second to merge,
and would then save about 25 messages of the 123. For that, three replicas in five would show everything a second
late.

Blobs and roots used to be read in the writers' lane, behind any backlog. Long reads now have a lane of their own.

## Finished jobs

A finished job kept two threads and its whole history on five nodes.

| Option | Verdict |
|---|---|
| Close the replica, and open it on demand | Wrong. Opening is a start, and after a start a replica must catch up from three caught-up peers or all four. Five idle replicas would all have closed, so one dead machine would block every old job. |
| Flush the caches, and keep the ledger | Keeps the circuit, 40 bytes a gate |
| Keep the roster and the marks; drop the history; read the log again on demand | Kept (662392c) |

The roster is all that the promises rest on, and it is a few hundred bytes. A sleeping replica still acknowledges,
feeds a recovering peer from its log, and tells its best and its digest. When it is level with all its peers it needs
no heartbeat either, since a wiped node learns of its groups from the catalogue and any other announces its own
start, so its thread ends.

One trap: a replica's own entries can enter its history in another order than its log, so reading the log again may
renumber diffs. Marks are taken at the ends of entries and stay true. A listing's cursor does not, so waking voids it.

A node that starts would read all old jobs at once. It keeps its 16 newest groups awake; the others are read four at
a time and sleep at once. I first meant to go by the log's age, but every start of any peer appends to it.

Five nodes, each with all 76 circuits of a job of 3.5 million gates (single runs):

| Each node | At the end of the job | 400 s later | `fetch` of the job then |
|---|---|---|---:|
| 4a79daa | 888 to 1,216 MiB, 159 threads | 733 to 891 MiB, 159 threads | 7.2 s |
| ffa7dfc | 965 to 1,185 MiB, 159 threads | 304 to 381 MiB, 8 threads | 5.9 s |

A fresh node has 30 MiB. I think that most of the 300 that stay are the allocators' and will serve the next job, but
I did not run several nights in a row. The new build also opened the old build's data folders, and fetched the same
circuits from them.

The simulation's replicas do not sleep, so that its seeds stay as they were. Once, I patched it to put replicas to
sleep after one sync in eight: 8,000 seeds passed.
