# A whole restore refused the copies of nodes with no vote

**Found by** a model tester of the operator's tools, with no fault. Each node was stopped, copied and started in turn while a job ran, and all were then restored. Five of 14 nodes exited as from another history, and none of five earlier diffs could be read.

**Cause.** A node with no vote that was copied after the last voter had followed decisions that no restored log had.

**Fix.** A copy with no log that is refused asks the voters whether one has led from a restored log. If so, it has control raise all generations above those that it knows of, and then joins as a folder that has followed no history.

**The first fix made a new bug,** which another model tester found. It had control count a recovery, as `cluster recover --readmit` does. From then on control took every folder with no log that the restore had left behind. The fix was kept without that recovery, and its test now demands that such a folder is refused.

Workers were refused likewise, and `status` did not miss them. A node that stores nothing and holds no replica now forgets at each start which history it has followed.

**Not chosen.** A recovery after every whole restore would also take the folders that the restore has left behind.

**Left.** A last copy that has a log of control, since its node once had a vote, can still be refused. The voters forget the restore when they restart, so a node that comes later still needs `--readmit`. Until then a copy from another history with the same keys, and with no log, is taken too. Its deletions are doubted.

**Cost.** One more call in the protocol, and the command `Outnumber`.

**Tests.** `a_worker_joins_a_restored_cluster_from_the_folder_that_it_has` and `a_whole_restore_takes_the_copy_of_a_node_with_no_vote_that_is_later_than_all_logs`.

`known_issue_a_whole_restore_takes_a_later_history_with_no_log` shows what is still open.
