# A second deletion made a stale job fresh

**Found by** the tester of the operator's tools, a model, who attacked an earlier fix.

**How it showed.** A job came back from `undelete` stale, and was deleted again, as the manual says. Had back once more, it had 5 of 15 confirmed diffs and was fresh.

**Cause.** A node on its original disk takes back the doubt that it notes when it deletes a group that has not caught up yet. That also took back an older doubt, since both were one file.

**Fix.** When a group comes back, its file `missed` becomes `lacking`, which only catching up removes.

**Cost.** None is known.

**Test.** `a_job_that_came_back_stale_is_stale_after_another_deletion_too`, seen to fail.

**Still open.** Copies that were made during an earlier deletion carry no doubt: `known_issue_copies_from_an_earlier_deletion_bring_a_job_back_older_and_fresh`.
Doubting all that is set aside on a copied disk was considered, and not built. Only the catalogue's nodes can tell a copy, and it would make every deleted job stale after folders are moved.
