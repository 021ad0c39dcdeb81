# A round that a recovery has lost is committed again

**Problem.** `cluster recover` goes on from the latest log in reach, which can lack any number of the last entries. If it lacked a round, that round's diffs [stayed on disk](bugs/recovery-deleted-saved-diffs.md) and counted in no result. With no worker left, five of six runs of a model tester's script ended final and unmarked at the input's count.

**Decision.** An owner saves a *draft* of each round beside the circuit's input before it commits the round. The draft has the round, and the nodes of its groups. An owner whose circuit ran through a recovery reads the drafts and proposes `Reinstate` for each that control lacks. That places the groups that control has lost too, and commits the round. From there on the usual rules hold, also for holders that are away.

A draft counts only if it is from before the last recovery. Otherwise a round that was never committed, and whose groups are gone, would come back at any change of owner.

Only the chosen design was built. The others were weighed by reading.

| Option | Why not |
|---|---|
| The successor takes up the groups that control has as `Unlisted` | It misses groups whose placing was lost too. And only the round has the picks that its regions were cut from, and the layout. |
| Each region's own group describes its round | The groups must first be found, and it takes a second way of waiting for absent holders, for groups that may have no root. |
| The notes of accepted rounds, which `fetch` reads | They come after the commit, have no nodes, and an uncut circuit has none. |
| Mark the result `incomplete` | The diffs would still not count. |
| Wait for the draft however long it takes | The rush of a night's uploads, or a group of files with no majority, would keep workers from every circuit in it. |

**Cost.** One small save before each round, which is one round trip. It holds the round up for a second at most, and then goes on beside it. An owner after a recovery reads the notes from a majority before it begins. In three runs of the tester's script, no result was worse than the best that had been shown.

**What is left.** The files may take no save from before the commit until the owner's death, and a recovery may then lose that round. A round that 0.4.0 has committed has no draft. A whole restore goes back to its backup, and reinstates nothing.
