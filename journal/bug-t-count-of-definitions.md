# The report's `t` rose with a library that defines `cx` by `ch`

**Found by** a tester of the clients.

**How it showed.** Two `cx` went from `t` 0 to 8.

**Cause.** `before` counted the rotations of the unspelt input, and `after` those of the spelt result, with the T gates of each definition.

**Fix.** `before` counts each gate as it is spelt by itself. Spelling the whole input would merge rotations, and could give fewer than a result has.

**Cost.** None.

**Test.** `the_t_gates_of_a_definition_count_before_as_well_as_after`, seen to fail.

**Still open.** A library may define a one-qubit Clifford gate with T gates, as in `define h = ry(-pi/4) 0; rz(pi) 0; ry(pi/4) 0`. The search and the turning of gates
add `h` freely, so the count then really rises: from 40 to 92 on `mod5_4`. No fix was tried. It needs the search, the extractor and the store to weigh each gate
by its definition. The test is `known_issue_an_h_that_is_defined_with_t_gates_raises_the_t_count`.
