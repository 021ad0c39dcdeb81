# A local batch of thousands of files hung

**Found by** `test_known_issue_placing_many_circuits_overruns_the_time`, in CI. With 900 files the run ended, and with 4,000 it never began.

**Cause.** A request of over 16 KiB is sent only to the voter that is known to lead, and the others get an empty call. Control in one process names no voters, so none was ever known to lead.

**Fix.** A link with one contact and no known voters sends the request itself.

**Test.** `a_job_of_thousands_of_files_is_taken`.
