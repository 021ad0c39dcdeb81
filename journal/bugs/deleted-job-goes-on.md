# The client of a deleted job founded groups until its deadline

**Found by** a tester of jobs. With 100 circuits, 50 s after `cluster delete` the catalogue had grown from 14 to 545 KB for good.

**Cause.** A deleted group counted as out of reach, and founding its successor was retried whatever the error. Each try listed a group.

**Fix.** The client follows the catalogue, and a tombstone ends the job: it writes what it has checked, with a `fault`. A deleted group is not out of
reach, no group is listed for a job that is known to be deleted, and `insist` repeats nothing after a permanent error.

**Cost.** One long poll of the catalogue for each client.

**Test.** `a_job_that_is_deleted_ends_its_client_with_a_checked_result` (regraft).
