# Four intact replicas never saved, and a wiped one counted at its second start

**Found by** a tester of the store.

**How it showed.** Two nodes that were down when a circuit was made waited for the dead fifth for ever.

**Cause.** An empty disk meant that the group's log had no frame, and a start writes one.

**Fix.** A data folder that begins empty is marked until its replicas have caught up.

**Cost.** The files `copying` and `copied`.

**Tests.** `four_intact_disks_save_though_two_have_never_seen_the_group`, `a_wiped_disk_waits_for_the_fifth_however_often_it_is_started`.
