# Other users of a machine could read a running job's results

**Found by** a model tester. A data folder that has a `lost+found` keeps its mode, and an owner staged its results there with the usual 644.

**Fix.** `regraft node` sets its umask to 077. That covers every file and folder that it makes, wherever in the code.

**Cost.** None.

**Test.** `test_no_other_user_can_read_a_running_jobs_results`.
