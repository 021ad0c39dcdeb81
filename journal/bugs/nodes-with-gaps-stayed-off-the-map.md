# A pytket circuit on nodes with gaps stayed off the map

**Found by** following a [lead](../open-finds.md).

**How it showed.** A chain on the nodes 0, 1 and 3 was given a line and `layout="free"`. It came back with a gate on 1 and 3, and no warning.

**Cause.** The program sees positions, and by those the chain was on the line, so it reported no layout. The pass renamed qubits only if there was one.

**Fix.** With a free layout on a map, a circuit on `node` always ends on the nodes of its sites' numbers. The maps of a `CompilationUnit` say so.

**With a kept layout** a gate on the nodes 1 and 3 passed for one on the pair 1, 2, and a new gate could land on a pair that the device lacks. Idle nodes now fill the gaps, so a position is a node's number.
That breaks programs which gave positions, as the manual told them to. A list that has no number beyond the last position, for a circuit that has a higher node, can only be meant so. It is still taken so, with a warning.

**Test.** `test_a_free_layout_brings_nodes_with_gaps_onto_the_map`. All six cases fail without the fix. For a kept layout, the two `test_a_kept_layout_...` beside it.
