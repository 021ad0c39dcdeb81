# A last entry that was damaged everywhere silenced its group

**Found by** the tester of the store, a model.

**How it showed.** Nothing was read or saved until the nodes were restarted. Damage to any earlier entry was salvaged.

**Cause.** A replica that is opened again waits for all that it knew to be saved, in case its file comes back. It told damage from a cut file only by stranded entries, and the last entry strands none.

**Fix.** The node also remembers the log's size. A damaged log that is still as long is the old one, and goes on.

**A wrong first version** never updated that size, so a log that was cut within a frame passed for damaged, and five such went on without their diffs. It was found by reading, before it landed.

**Left.** Whole last entries that have turned to zeros on every replica leave the very bytes of older copies written in place, with their padding. A group must wait for the newer files of those, so it waits here too,
and `status` says to restart the nodes. Nothing more is lost. Going on as stale would be no fix: putting the newer files back would then overwrite what was confirmed meanwhile.

**Tests.** `a_group_goes_on_though_its_last_entry_is_damaged_on_every_replica`, `a_log_that_is_cut_within_a_frame_on_every_node_is_waited_for`,
`known_issue_a_group_waits_for_last_entries_that_are_zeroed_on_every_node`
