# After a restore, the best was a round that had no proof

**Found by** a tester of the operator's tools. The nodes were copied one at a time while a round ended, and all were restored. `store best` gave 4,642 as fresh,
and every `fetch` gave 4,767 as stale.

**Cause.** The last copy brought back the round's note, but neither its regions' roots nor the selections that it was cut from. Readers took its cost from the note.

**Fix.** A round does not count if a caught-up majority lacks one of its roots or picks, and no spare has that. Neither do the rounds after it. An answer needs no word
from their groups to be fresh. If the input itself is gone, it stays stale. A watch that has shown such a round repeats it as stale.
`status` applies the same rule to its samples of the nodes.

**Cost.** One more round trip for an open group that has no selection.

A group that has lost all of its logs [looked the same](lost-round-looks-restored.md).

**Tests.** `a_round_whose_root_is_lost_is_not_the_best` and `a_round_whose_pick_is_lost_is_not_the_best` (job).
