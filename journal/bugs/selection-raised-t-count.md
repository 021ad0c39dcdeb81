# A saved selection raised the T count of the best

**Found by** a tester of the store.

**How it showed.** `store save` made a best with two T gates of an input with none.

**Cause.** Only the extractor counted rotations.

**Fix.** A replica refuses such a selection from a client, and likewise a rewrite that is past its limits or makes a gate which the library only defines.
Peers' and logs' records are not held to this, so old data opens whole.

**Cost.** The first replica decodes the rewrites that a selection uses.

**Tests.** `a_selection_may_not_have_more_t_gates_than_the_input`, `a_rewrite_may_not_make_a_gate_that_is_only_defined`.
