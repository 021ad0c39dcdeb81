# A last entry that was damaged everywhere silenced its group

**Found by** the tester of the store, a model.

**How it showed.** Nothing was read or saved until the nodes were restarted. Damage to any earlier entry was salvaged.

**Cause.** A replica that is opened again waits for all that it knew to be saved, in case its file comes back. It told damage from a cut file only by stranded entries, and the last entry strands none.

**Fix.** The node also remembers the log's size. A damaged log that is still as long is the old one, and goes on.

**Cost.** None. An end that has turned to zeros looks like an older copy, and is still waited for.

**Test.** `a_group_goes_on_though_its_last_entry_is_damaged_on_every_replica`
