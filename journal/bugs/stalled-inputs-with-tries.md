# With `--tries`, stalled inputs kept later ones unread

**Found by** a reading of [the fix for runs with a time](stalled-inputs-held-others.md).

**How it showed.** With as many silent pipes as `--threads`, no later input was opened. A writer that fed the pipes in another order hung for ever.

**Cause.** Each input was read on the thread that would search it.

**Fix.** Such a run takes the same turns as one with a time, and a file that stalls gives its turn up. Each circuit's search is as it was, and so are its bytes.

**Cost.** On a slow disk, more texts may be in memory at once.

**Test.** `stalled_inputs_do_not_keep_a_later_one_unread`.
