# After a restore of the whole cluster, nodes were `recovering` for ever

**Found by** a tester who followed the manual's backup and restore.

**How it showed.** A circuit was added between the copies of the catalogue's nodes and those of the others. After the restore `status --wait` never passed, and the job could not be deleted.

**Cause.** The later copies held a replica that the catalogue did not list. Its peers never started, so it never caught up.

**Fix.** A node that has read the catalogue lists each replica of its own that is missing there. Nothing is removed on a guess. **Cost:** none.

**Test.** `a_circuit_that_only_the_later_copies_know_is_listed_again`, in `crates/regraft/tests/cluster/operator/backup.rs`.
