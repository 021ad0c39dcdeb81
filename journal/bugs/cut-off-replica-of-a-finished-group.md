# A replica that was cut off as its job ended passed for whole

**Found by** a model tester of the core, on 06930d9e, as two finds.

**Symptom.** Two nodes could not be called while a job ended. After the heal `status --wait` passed, though they had 0 of 327 diffs, for over 100 s. After the same cut of a searching node it failed for two minutes, and said to mend sound links.

**Cause.** When a peer came within reach, only running groups spoke to it. Finished ones counted on the peer to ask, which only one does that has restarted or whose own links were down. Otherwise they asked after two minutes. `status` took each replica's own word, and one that was cut off cannot know what it has missed.

**Fix.** A finished group speaks to a returning peer unless that has said that it holds just the same. So a node that restarts is still not made to open all of its old logs. `status` counts a finished group's replica as caught up only if it has as much as any other had a moment before.

**Cost.** None that was seen.

**Test.** `a_finished_group_is_whole_only_once_a_replica_that_was_cut_off_has_its_last_diffs`.
