# After a restore across a move, `fetch` failed for good

**Found by** two testers of the operator's tools. The nodes were copied one at a time while a circuit moved, and all were restored. `store best` gave a fresh cost that had no proof, and `fetch` wrote nothing,
though the old group was whole.

**Cause.** The last copy brought back the spare's note but not its group. Readers took the note's word for what the spare held, and asked the empty spare even for the input.

**Fix.** A spare is held to the same rule as any group: it counts for what its replicas show. A round that needs one that is empty is passed over, as fresh only if [a restore is why](lost-round-looks-restored.md).
Records are read from [whichever group shows them](second-move-strands-spare.md).

**Cost.** A read of the spares, where a group lacks something.

**Test.** `a_spare_that_a_restore_has_emptied_stands_in_for_nothing` (job).
