# Of two runs with one `--rewrites` file, the last erased what the other learned

**Found by** a tester of the clients.

**How it showed.** A short run left 40 kB in the file. A longer one that had started earlier then left 45 bytes, with no copy or warning.

**Cause.** Saving saw that the file had changed, and parsed it only to look for damage. Nothing kept two saves apart, or a save and the making of a missing file.

**Fix.** Both hold a lock, and saving merges what is there. What another run has added ranks above what both started from.

**Cost.** A run waits up to 3 s for the lock, but only 0.2 s once `--time` is nearly up or a second after a signal
(`a_run_that_is_out_of_time_does_not_wait_for_the_file`). If the holder is stopped, the run writes `FILE.unmerged-1` and says so.
Of 16 runs on a full file, the last ended 2 s late with the long wait, and at most 0.2 s late with the short one; 12 then wrote beside the file.

**Tests.** `runs_that_share_a_file_keep_what_each_other_learned` and `a_run_saves_beside_a_file_that_a_stopped_process_holds`, seen to fail.
