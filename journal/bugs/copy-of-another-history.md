# A copy that has run apart deletes a job of the original

**Found by** a tester of the operator's tools.

**How it showed.** A copy of a cluster's folder was tried out with `cluster up`, and a job was deleted there. One node of the original was later restored from that copy, and the original lost the job.

**Cause.** The copy gets new keys and ports, but keeps the cluster's ID, which is all that a node checks of its folder. Its tombstone is then passed on like any entry.

**Left open at first.** No fix was coded. A new ID would have to be written into every folder and catalogue at once. And `cluster up` cannot tell a copy from a folder that was moved, which would then refuse its own backups.
The manual says not to restore from such a copy.

**Fixed** by [checking tombstones before the catalogue opens](foreign-tombstones.md).
