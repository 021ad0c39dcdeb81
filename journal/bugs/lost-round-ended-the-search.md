# A circuit whose round was lost was searched no further

**Found by** a second reading of the union's tests. With every copy of a round's roots, of a pick or of its parent lost, 0.3.0 gave exactly the best that was left, and cut anew.
A successor ended the circuit at once instead, and `status` and `store best` went on showing a count that nothing could prove. A lost pick behind a better selection was not even noticed: the successor waited for it until the deadline.

**Cause.** Control's rounds were one list, each cut from the one before, and its best could only fall.

**Fix.** A round may name an earlier one as its `parent`. The list still only grows, so watchers need no change, and an owner that finds itself off the way to the last round follows that from the input.
A successor that meets a loss takes the best that is left, `Retract`s the reported one, and cuts a round from there. Control keeps the retracted cost: reads are stale, and no result is final, until the search has made up for it.
`Retract` names the best that it takes back, so a late copy does nothing.

A pick counts as lost once most replicas have caught up, give their root, and do not know it. Replicas that are only away are still waited for, since they may return within minutes with all the gain.

**What lost.** Dropping the lost rounds from the list would break every reader that skips the rounds which it has seen. Lowering the best with no trace would let a result be final though a better one was reported.

**Tests.** `lost_rounds` in the scripted simulation.
