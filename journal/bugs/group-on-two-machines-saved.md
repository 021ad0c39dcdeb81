# A group on two machines went on saving

**Found by** a tester of the operator's tools.

**How it showed.** An upgraded catalogue lay on two machines, and new jobs were lost with them.

**Cause.** The need for three machines was lowered to those that the group had.

**Fix.** Only `--allow-few-hosts` lowers it. Otherwise the group is read as before, and a save fails with the cause.

**Cost.** Such a cluster takes no job until a node has moved to a third machine.

**Tests.** `a_group_on_two_machines_is_read_but_saves_nothing_until_a_seat_moves`, `a_group_on_two_machines_is_read_and_says_why_it_does_not_save`.
