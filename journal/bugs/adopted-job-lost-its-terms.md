# An adopted job lost its `--name` and `--keep`

**Found by** a model tester.

**Cause.** Only control's log had them.

**Fix.** They are noted in each of the job's groups of files, and the holder that has the job adopted passes them on. Its `--keep` counts from the adoption.

An `undelete` ends a job's `--keep`, and only the lost log knew of that. So an adopted job whose time is up is hidden and named by `status`, but is not purged until a user deletes it.

**Cost.** One more note in a save that was made anyway. Jobs of earlier releases have no such note.

**Tests.** `a_job_that_control_has_lost_comes_back_with_its_name_and_keep` and `an_adopted_job_is_hidden_after_its_keep_and_is_never_purged_for_that`.
