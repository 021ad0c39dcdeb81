# The report's `t` rose with a library that defines `cx` by `ch`

**Found by** a tester of the clients.

**How it showed.** Two `cx` went from `t` 0 to 8.

**Cause.** `before` counted the rotations of the unspelt input, and `after` those of the spelt result, with the T gates of each definition.

**Fix.** `before` counts each gate as it is spelt by itself. Spelling the whole input would merge rotations, and could give fewer than a result has.

**Cost.** None.

**Test.** `the_t_gates_of_a_definition_count_before_as_well_as_after`, seen to fail.
