# New jobs ended stale after a blackout

**Found by** the project's own records, and shown by the tester of the clients' record, a model.

**How it showed.** All of eight nodes restarted but one, which had a seat in the catalogue. A minute later a new job, on five machines that ran, still ended stale.

**Cause.** A result is fresh only with a fresh read of the catalogue, which names its rounds. Four restarted replicas [cannot tell](../four-of-five.md) whether the fifth has an entry that they have lost.
That is true only of entries from before their start, but the doubt was cast on all.

**Fix.** A new job first asks the catalogue's replicas for their starts. Unless a majority has caught up, it saves those in a note. A read for that job counts a replica that still has one of those starts as fresh.
Each of the job's entries is saved on three seats, so any majority has one of them. If that one has caught up, it has the entry. If it has run since before the job, then this very start acknowledged the entry, and still holds it.

A stale replica also used to list its notes at once, without those that it held and did not yet know to be saved. So it could omit a confirmed note, which would have broken this argument. It now waits, as a fresh one does.

A first version noted only the replicas that answered. A tester showed that one which was paused just then never counted. Each now also names the starts that its log lists, which are all
older than the job. See `a_replica_that_was_paused_as_a_job_began_counts_for_it`.

**What stays stale.** Jobs from before the blackout, and newer ones once two more of the four have restarted. "Nothing more was saved" and "two disks have gone back, and the dead one has the rest" leave the same four disks.

**Cost.** One round trip at the start of a job, and a second with one more save while the catalogue is stale. The argument has not been model-checked.

**Test.** `a_new_job_is_fresh_until_the_next_blackout`
