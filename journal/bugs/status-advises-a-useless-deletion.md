# `status` advises a deletion that frees nothing

**Found by** a model developer, after [a short disk had stopped purging](one-short-disk-purged-everywhere.md).

**Symptom.** One of three machines has a full disk. `status` says to delete a job or make room, and deleting one frees nothing.

**Cause.** A node drops its copy of a deleted job only if three others have it. The advice does not count the machines.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_status_advises_a_deletion_for_one_full_disk_of_three`, which is expected to fail.
