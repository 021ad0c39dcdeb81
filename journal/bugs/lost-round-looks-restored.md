# A round that had lost every log gave way to a worse one, marked fresh

**Found by** a reading of the fix for [restored rounds](restored-round-without-proof.md). With `groups/ID` of a later round's region removed on all of its nodes,
`store best` and `fetch` gave the earlier round as fresh.

**Cause.** A round without a root was passed over, and that was always put down to a restore. The replicas are equally empty in both cases.

**Fix.** Each data folder lists the groups whose input it has held, in the file `inputs`. A folder that has no list, because it is new, damaged or an earlier release's, begins one with all
the groups that the catalogue gives it. A restore is believed only if so many replicas have *never* held the input that every majority has one of them. Otherwise the
earlier round is given as stale.

**What lost.** The catalogue cannot tell: its latest copy says the same in both cases. A mark in the group's folder goes with the folder.

**Cost.** 16 bytes a group on each node, with no sync. Such a circuit is stale for good after a restore from an earlier release's copies, or once three of the group's five disks are replaced.

**Test.** `a_round_that_loses_every_log_leaves_a_mark_and_a_restore_does_not` (job), on real folders.
