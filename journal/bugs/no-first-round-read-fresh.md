# A cut circuit without its first round had a fresh best

**Found by** a reading of the code, and then shown by killing a client between saving a cut circuit's own group and announcing its first round. A restore of the catalogue
from that moment leaves the same.

**How it showed.** `store best` gave the bare input as fresh, while `store export` failed with "its first round is unknown".

**Cause.** A circuit with no round was taken for an uncut one. But the own group of a cut circuit has none of its gates.

**Fix.** If no round is known and the group's input has no gates, the reader looks at its frame, which shows whether it was cut. The answer is then stale, as it is when the input is gone.
The first version of the fix missed a frame that has an unlowered input before it, a layout that another fix brought in at the same time. One reader now serves both.
It also took [a frame that it could not read](unreadable-frame-read-fresh.md) for an uncut circuit's.

**Cost.** One more round trip for a fresh read of a circuit that has no round and no selection, and three for an empty one.

**Test.** `a_cut_circuit_without_its_first_round_has_no_fresh_best` (job).
