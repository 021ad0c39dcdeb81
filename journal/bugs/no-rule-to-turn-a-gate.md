# A library that cannot turn a gate round gave no result

**Found by** a tester of the reader's fixes.

**How it showed.** With a generated library of `rz`, `sx`, `x` and `cx`, `vbe_adder_3` failed after the whole search, since a `cx` went against the input's direction.

**Cause.** The search ignored directions and left the turning to the spelling, which needs a rule for it.

**Fix.** Under a coupling, the search makes a gate that the library cannot turn only where its tile has a gate in that direction. If one gets through
all the same, the input is handed out. For a library whose definitions reverse a gate, see [the next fix](map-without-directions.md).

**Cost.** None with the built-in libraries. With such a library, pairs that only a map has go unused. Of ten runs of 20,000 tries with two such libraries,
eight end as e74ece1's do; `barenco_tof_4` ends at 34 `cx` for 30, and `mod5_4` at 27 for 23. `--coupling all` avoids that.

**Tests.** `a_library_that_cannot_turn_a_gate_round_still_gives_a_cheaper_result`, `the_input_is_handed_out_if_a_gate_cannot_be_turned_round`.
