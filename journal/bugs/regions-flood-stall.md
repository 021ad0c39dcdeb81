# Workers published nothing for 27 s in `regions-flood`

**Found by** the [promise check](../promise-check.md), in one run of three.

**Shown again** in one of three runs on a busy machine, for 16 s. All three runs held every promise.

| In that record | |
|---|---|
| The last gain before the pause | At 19.3 s, half a second into the second round. The two nodes died at 21.0 s, so they did not cause it. |
| The three workers | Searched throughout, with a third to half of a core each. They found no diff, and no diff waited in an outbox. |
| The next gain | At 35.3 s: 74 diffs of one worker at once. Another's 112 came 3 s later. |

**Cause.** No worker was idle or cut off. The lumps fit a [stay](../../crates/roles/README.md#scheduling): once walks slow down, a worker treks for up to its tile's share of the time left, and shows
the gain at the end. With one worker for each region, all do so at once. That is an inference, since the run had no trace. Commit `274c993` scaled a stay by the worker's share of a core, so that a starved one ends in time;
it did not remove the pause.

**Not changed.** Shorter treks would show gain sooner and end higher, which is a matter of tuning. A worker that dies in a stay loses that work, and nothing that was saved.
