# Salvage dropped a diff whose parent only another replica had

**Found by** a tester of the fixes for damaged logs.

**How it showed.** One entry was damaged on all five replicas, a diff on one, and its child on the other four. All five then listed the diff without its child, until that one replica was started again.

**Cause.** Each replica salvaged its log once. A record whose parent a peer was yet to salvage was counted as lost, and forgotten.

**Fix.** An entry with such a record is read again whenever something that it lacks arrives, from a peer or a client. The count of lost records then falls.

**Cost.** A few dozen bytes of memory for each record that is still lacking. The child is listed a moment after its parent, and the node may have logged it as lost by then.

**Test.** `salvage_keeps_diffs_whose_parents_only_other_replicas_salvage`, seen to fail.
