# An empty file `inputs` showed that a disk had never purged a group

**Found by** going through each file that the import reads, and asking what it concludes if that is empty or missing.

0.3.0 marks in `inputs` each group that a deletion has taken from a disk. A job that three disks have purged, and that was then undeleted, may lack what it saved, and its reads stay stale.
The import took a lost file for one with no marks, so such a group would have been called fresh after its repair.

**Fix.** Without the file, a missing log of a job that was ever undeleted counts as purged. The test is `lost_marks_do_not_show_that_an_undeleted_job_was_never_purged`.

No other file had the fault. `upgrade/emptied.rs` empties or removes each kind on two of five nodes, before and after the import.

| Empty or missing | Counts as |
|---|---|
| The catalogue's log | A lost disk |
| A group's log | A seat that is behind |
| `identity` | Empty, a copy. Missing, the log of a release before 0.3.0, which its times judge. |
| `listing`, `jobs/*` | Nothing: they only add to the catalogue's notes. |
| Control's log | A blank disk, which has no vote until it has caught up |
| `member` | A folder that replaces its node's |
