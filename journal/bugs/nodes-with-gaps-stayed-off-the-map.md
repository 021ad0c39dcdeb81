# A pytket circuit on nodes with gaps stayed off the map

**Found by** following a [lead](../open-finds.md).

**How it showed.** A chain on the nodes 0, 1 and 3 was given a line and `layout="free"`. It came back with a gate on 1 and 3, and no warning.

**Cause.** The program sees positions, and by those the chain was on the line, so it reported no layout. The pass renamed qubits only if there was one.

**Fix.** With a free layout on a map, a circuit on `node` always ends on the nodes of its sites' numbers. The maps of a `CompilationUnit` say so.

**What lost.** Taking pairs for nodes' numbers. It would break programs that give positions, as the manual tells them to.

**Test.** `test_a_free_layout_brings_nodes_with_gaps_onto_the_map`. All six cases fail without the fix.
