# A free layout refused teleportation, and some circuits under a library that turns no gate

**Found by** the project's own tests of layouts.

**How it showed.** Teleportation that needs a swap failed unless `--syndromes free` was given. Under a library with no rule that turns its gate, a chain could fail on a one-way line that it fits.

**Cause.** A reused qubit's Clifford gates are held, and held gates take no swap. Layouts were chosen with no regard to directions, since gates are turned afterwards.

**Fix.** If no layout keeps the held gates, and no qubit has more meetings before a measurement than teleportation needs, the circuit is routed with none held.
That is one meeting, or two by different axes. Any check of a parity has a qubit with more. A layout whose gates cannot be turned gives way to one that needs no turn.

**Left.** Such a library still has no swap on a one-way pair. A swap runs its pair both ways, a proof may use only the library's rules, and none of them equates a gate with one in the other direction.
The checker would need an axiom that the user has not given.

**Tests.** `a_free_layout_routes_teleportation_that_needs_swaps`, `a_library_that_cannot_turn_a_gate_gets_a_layout_that_needs_no_turn`.
