# A run gave up on a shared `--rewrites` file while others were taking their turns

**Found by** CI on an overloaded machine: `runs_that_share_a_file_keep_what_each_other_learned` left a file `.unmerged-1`.

**Cause.** The 3 s that tell a stopped holder from a running one counted for the whole queue. Each turn has a sync, so on a slow disk the last of six runs took the others for one stopped process.

**Fix.** The wait begins again whenever the file changes. A run that is out of time still leaves after 0.2 s.

**Cost.** None. One turn of over 3 s still makes the others save beside the file, where nothing is lost.

**Test.** `a_run_waits_for_the_file_while_others_take_their_turns`, seen to fail.
