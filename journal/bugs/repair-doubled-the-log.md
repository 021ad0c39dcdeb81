# A repair could double a log

**Found by** a reading of the manual's limits.

**How it showed.** One damaged frame early in a log made it twice as long, which could fill a disk.

**Cause.** Entries must stand after those that they need, so all that came after the lost one were appended again.

**Fix.** A new event, 2, points back to the stranded entry's frame. Readers and the scrub follow it. If that frame is damaged later, the event is stepped over, and the entry is fetched like any lost one.

**Cost.** A new event in the log, which earlier releases never meet, since they refuse the data folder. A repaired log is not read in order. Entries whose ancestor no replica has are still saved anew.

**What failed.** Checkpoints of the index were spaced by the log's bytes alone, so a repaired log got almost none, and each start checked all of its diffs. A tester of the fix found that. Diffs count too.
That tester also saw that salvage went by the frames' offsets, and so dropped children that stood before their refetched parent. It goes by the events' places.

**Tests.** `salvage_takes_the_entries_of_a_repaired_log_parents_first`, `a_repaired_log_is_not_checked_anew_at_every_start`, `a_repair_does_not_double_the_log`, `a_repaired_log_alone_restores_its_group`, `damage_anywhere_in_a_repaired_log_is_found_and_repaired`.
