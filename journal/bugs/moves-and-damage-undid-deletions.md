# Moved folders or damaged logs undid a confirmed deletion

**Found by** testers of the store and of the operator's tools, all models.

| How it showed | Cause |
|---|---|
| One machine misses a deletion, and the other four folders are moved. The job is back on five disks. | The one original could deny what it had merely missed. |
| Three logs of the catalogue lose a sector, and the two whole ones erase the tombstone. | A damaged log spoke as an original that never had it. |
| Two machines miss a deletion, and all are restored, one of the others as an empty folder. | With no original, all copies had to agree. |

**Fix.** In [the new rule](../whose-tombstone.md) only a contradiction denies a tombstone, and a log says whether it has been damaged since it last caught up.
A gap stays in a log after its repair and a bad end leaves no trace, so the file `repaired` keeps that fact.

**Cost.** One more small file, on a node whose catalogue has been damaged.

**Tests.** `a_deletion_outlives_the_move_of_its_holders_folders`, `a_deletion_outlives_damage_to_three_logs`, and in the model `a_confirmed_deletion_stands`.
