# An unreadable disk beside two damaged ones gave an older best as fresh

**Found by** the tester of the store, by reading, and shown by a tester of the record. Both are models.

**How it showed.** Two of a diff's holders had a damaged frame, and the third had read errors. All five caught up, and the best went from 796 to 798, fresh.

**Cause.** In asking whether a saved record could be hidden in what cannot be read, a replica counted only unreadable and empty disks.

**Fix.** A status says whether its log was damaged or missing at the start, and such logs count beside an unreadable one.

**Cost.** A flag on the wire. A repaired gap or a torn end counts too, so such a group may be stale without need until the disk is readable or replaced.

**Test.** `read_errors_on_the_last_holder_leave_a_group_with_two_damaged_logs_stale`
