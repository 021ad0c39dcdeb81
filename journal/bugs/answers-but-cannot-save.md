# What answered but could not save looked well

**How it showed.** Replicas that reached the client and not each other were never moved, and the job exited 0 once any worker had reported.
`status --wait` exited 0 on such a cluster, and on a full disk as long as no replica had stopped.

**Cause.** Every check asked whether a replica answers and has caught up. None asked whether it can save.

**Fix.** A replica says `cannot_save` if its node reaches too few peers, or it has held unsaved records for 5 s and seen nothing saved. Roll calls count it as away, so the
circuit moves. If it cannot, the stale result has a `fault`. So has a stale result with no gain, if any cause is found. `status --wait` has each node try its links first, since an idle one
would not notice a cut. A node with under 1 MiB free is `full`, and gets no new circuit. Python dropped the program's warnings, and now gives its own.

**Rejected.** Saving a note as a probe is the direct test, but it grows every log, and the report reads a group's count of notes as a sign of a takeover.

**Cost.** Five small calls for each roll call of a group whose best has not moved: at most 500 a second for 300 circuits, by count and not measured. With `--wait`, each node calls each of its peers once a survey.

**Left.** A job that gained and then lost most of a group's machines still exited 0, [until later](exit-0-hid-a-dead-cluster.md). `status --wait` exits 0 for a group on too few
machines, with advice: nodes are moved off one machine in turn, with a wait between.

**Tests.** `a_group_that_answers_and_cannot_save_is_moved`, `a_group_that_stops_saving_after_its_first_gain_and_cannot_move_is_a_fault`,
`a_wait_fails_while_idle_nodes_cannot_reach_each_other`, `a_wait_fails_while_a_disk_is_full_though_no_replica_has_stopped` (regraft), all seen to fail.
