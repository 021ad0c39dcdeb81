# A renumbering that exchanged blocks of one shape lost gain

**Found by** the tester of nights, a model.

**How it showed.** Two blocks differed only in their angles. After their qubits changed places, `--from` carried 40 of 60.

**Cause.** Labels leave out most angles, so that new ones keep the pairing. Blocks with equal labels were paired by their wires' numbers, and steps that needed opposite angles landed on the block that has none.

**Fix.** Gates are first paired by labels that have every angle. Inputs of one outline are paired in their order only if that leaves some gate single.

**Cost.** One more labelling and sorting of both inputs whenever they differ, also for new angles alone. Not timed.

**Test.** `renumbered_blocks_of_one_shape_keep_their_gain`.
