# A routed code was refused on its own grid, renumbered

**Found by** the tester of devices.

**How it showed.** `--layout free` said that its syndrome extraction cannot follow its qubits, though renaming them would do.

**Cause.** Placing always took the swaps out, and a routed code's swaps are held gates.

**Fix.** If that fails, the input is embedded just as it is.

**Test.** `held_gates_with_a_swap_among_them_move_as_they_are`.
