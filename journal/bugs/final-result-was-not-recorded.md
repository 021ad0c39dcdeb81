# A result was called final or fresh before it was recorded

**Found by** the testers of the record, of jobs, of the operator's tools and of the design review's leads, all models.

**How it showed.** A client that was cut off while it wrote exited 0. After its group's five disks went back, `fetch` gave 3,963 gates as fresh where the final result had 1,744. The same followed a fresh read of a job whose client was killed.
`store best` gave a fresh best that lacked carried gain which the client had written. In the first second after a start, `fetch` missed that the catalogue had lost a round.

**Cause.** The note of a result's cost was saved after all writing, and its failure was a debug line. Readers left no note. A group that was never opened read as complete.
A replica that was still reading its log said that it had no diffs.

**Fix.** [Results are recorded first](../final-means-recorded.md), which has the costs. A circuit reads as stale until it is opened. A replica says that its log is unread, and a job with such a group that no note opens is stale meanwhile.

**Tests.** `a_group_that_goes_back_to_before_a_fresh_fetch_is_noticed` and `..._fresh_best_is_noticed`, `a_circuit_that_was_never_opened_does_not_read_as_fresh` (cluster);
`a_log_that_is_still_being_read_shows_neither_a_loss_nor_that_there_is_none` (owner).
