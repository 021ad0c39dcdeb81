# A circuit in `rzz` that was only moved showed a gain, or kept a `ccx`

**Found by** a tester of the connectors.

**How it showed.** The report said 2 to 2, `verify` 4 to 2, and `layout.two_qubit` was 4. On a map with a triangle, a `ccx` beside `rzz` stayed whole.

**Cause.** `verify` compared the result with the input turned to the map, and so did not know it for the input. The layout was counted lowered. Any call counted as a device's own.

**Fix.** Both count such a result in its own gates. A circuit with a wider call is [routed](routed-rzz-doubled.md) with only its two-qubit gates kept.

**Tests.** `test_rzz_that_are_only_moved_show_no_gain`, `test_a_free_layout_leaves_no_wide_gate_beside_rzz`.
