# An old `owner` file was believed too much and too little

**Found by** a reading of the history, and a tester of the operator's tools.

**How it showed.** One flipped bit made it name another node, and stopped the start. A renamed node's folder was taken over silently.

**Cause.** Format 1 has its line once, and it was believed just when it named a member of the cluster.

**Fix.** The seat that began the logs tells whose they are. Without logs, only a name that is one bit away passes.

**Cost.** None.

**Tests.** `the_logs_tell_a_flipped_bit_in_an_old_owner_file_from_another_node`, `an_old_folder_is_not_taken_over_under_another_name`.
