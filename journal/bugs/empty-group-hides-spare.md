# Replacing a moved circuit's old machines made it unfetchable

**Found by** a tester of the core. `fetch` worked from the spares while the old group's five machines were down, and failed for good once they were started with empty folders.

**Cause.** A group was preferred to its spare if it showed as good a selection. One that has lost its root shows none, and the spare of a bare root has none either.

**Fix.** A group without a selection is preferred only if one of its replicas has the root (`Sources::find`). `fetch`, `store export` and a running client share that.

**Cost.** One more round trip for such a group.

**Test.** `a_group_that_has_lost_its_root_does_not_hide_its_spare` (job).
