# A report took its counts from a replica that was cut off

**Found by** a tester of the core. After a partition, a fresh report had 55 saved against 4,526 chosen.

**Cause.** The client asked only the first replica if that knew of no takeover. One that is cut off knows of none.

**Fix.** Only a first replica that has heard of the group's closure speaks for all.

**Cost.** Eight more calls for each group that is open when it is counted.

**Test.** `a_report_does_not_take_its_counts_from_a_replica_that_is_cut_off` (regraft).
