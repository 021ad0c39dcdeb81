# A node that started without control waited for it twice

**Cause.** Its folder stayed sealed for 5 s. It then gave control 2 s more before it asked its peers for the seats that it had missed, and the replica waited 3 s for the fifth node. That is a save's whole default timeout.

**Fix.** The time for which it was sealed counts, and seats that cannot have moved are confirmed promptly. The first save took 10.0 s, and takes 8.1 s.

**Cost.** None found.

**Test.** `four_intact_disks_save_though_two_have_never_seen_the_group`, which failed on a busy machine.
