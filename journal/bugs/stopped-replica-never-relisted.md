# After a whole restore, a replica that was stopped at the start was never listed again

**Found by** a tester of the operator's tools.

**How it showed.** A circuit was known only to the last copy of a backup, and that node was restored to a full disk. Once it had room it was `recovering` for good, and the job could not be deleted.

**Cause.** A node [lists its unknown replicas](restore-leaves-unlisted-groups.md) once, when it joins, and passed over those that were stopped at that moment.

**Fix.** It lists a stopped one too, whatever stopped it. Another cluster's folders are still left out, since their listings are never read. **Cost:** none.

**Test.** `such_a_circuit_is_listed_again_though_its_replicas_are_stopped_at_the_start`.
