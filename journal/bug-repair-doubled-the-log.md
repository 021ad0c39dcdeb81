# A repair could double a log

**Found by** a reading of the manual's limits.

**How it showed.** One damaged frame early in a log made it twice as long, which could fill a disk.

**Cause.** Entries must stand after those that they need, so all that came after the lost one were appended again.

**Fix.** A new event, 2, points back to the stranded entry's frame. Readers and the scrub follow it. If that frame is damaged later, the event is stepped over, and the entry is fetched like any lost one.

**Cost.** A new event in the log, which earlier releases never meet, since they refuse the data folder. A repaired log is not read in order. Entries whose ancestor no replica has are still saved anew.

**Tests.** `a_repair_does_not_double_the_log`, `a_repaired_log_alone_restores_its_group`, `damage_anywhere_in_a_repaired_log_is_found_and_repaired`.
