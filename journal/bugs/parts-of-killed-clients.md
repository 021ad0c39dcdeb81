# A killed client's unfinished files stayed for good

**Found by** a reading of the journal.

**How it showed.** After `SIGKILL`, the hidden `.regraft-*.part` files stayed in the output folder, as large as the proofs, and each kill added more.

**Cause.** Nothing told a dead process's parts from those of a run that shares the folder.

**Fix.** A process names its parts after a file on which it holds a lock. A new job removes the parts of each such file whose lock is free.
Parts of earlier releases have no owner and stay, since one may be the only copy of an earlier proof.

**Cost.** One more hidden file while a process has parts, and a listing of the folder at the start. Where the file system has no locks, nothing is removed.

**Test.** `a_new_job_removes_the_parts_of_the_dead_and_no_others`.
