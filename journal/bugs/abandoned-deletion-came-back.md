# A copy from before a whole restore deletes a job again

**Found by** a tester of the operator's tools.

**How it showed.** A job was deleted between two backups, and the whole cluster was restored from the first. The job was back, and 20 more diffs were saved. One node was later
restored from the second backup. Within 3 s the job was gone from all five, in 2 of 2 runs.

**Cause.** A whole restore forks the history, and nothing marks the fork, since a restore is only a copy of files. The second backup has the deletion, and peers copy it like any entry.

**Left open at first.** No fix was built. A replica that starts with a deletion that its peers lack cannot simply keep it to itself: after two restores it may be the last holder of a confirmed
one, and that job would come back. It could drop one that three caught-up peers lack, as that was never confirmed. But that takes an entry out of an add-only log while a client may be
counting it, which is too deep a change to make untested. The manual now says to discard later copies after a whole restore.

**Fixed** by [checking tombstones before the catalogue opens](foreign-tombstones.md).
