# One `swap` voided all directions of a one-way map

**Found by** a tester of the clients.

**How it showed.** A routed input with a `swap`, and every gate in the map's order, came back with `ecr` against the map, also on other pairs. `verify --coupling MAP` passed it.

**Cause.** A gate against the listed order shows that a map has no directions. It was looked for in the lowered input, where a swap is three `cx` in both directions.

**Fix.** If the lowered input has such a gate, the file is read again with its swaps whole, and only its other gates count. `optimize` and `verify` share that.

**Cost.** An input that goes against a map's order is read twice. `verify` refuses an earlier result that went against the map so.

**What failed.** Ignoring every pair that the input uses both ways was not coded: a large circuit on an undirected map uses all of them so, and its earlier results would be refused.

The first fix left two places that took the lowered input to follow the map, and a tester of it found both. A swap that a library defines one way gave its pair the wrong direction; now the map's comes first.
And the input's cost was counted before its swaps were turned, so a dearer input was handed out in place of the best.
It also failed a swap under a `cz` library with no rule to turn that. Such a swap voids the map as it did, which `cz` can bear. In `ecr` with no such rule the input fails, since the device could not run it.

A tester of that change found that it also voided the map for a library that has `cx` beside `cz`: a rule made a `cx` against the map, and `verify` passed it. The exception looked at the lowered input's gates, and now looks at the library's.
With such a library and no rule that turns a gate, the swap fails, even where a result in `cz` alone would do.

A tester of the clients found that `inv @ swap` and Braket's `pswap` still voided it: both are lowered without asking whether `swap` is in the gate set. The second reading now leaves out every built-in gate that runs its pair both ways.

**Still open.** With no map, directions come from the lowered input, so a swap makes its pair two-way. A fix would read most routed inputs twice, and add one-qubit gates to results for two-way devices. It was not tried.
`fetch` of an earlier job finds only `swap` and `iswap` in its lowered input. A `dcx` there looks like two gates of a two-way device, so no direction is guessed, and `verify` with the map refuses the result.

**Tests.** `known_issue_an_earlier_job_with_a_dcx_is_taken_for_a_two_way_devices`, `an_inverted_swap_or_its_like_shows_nothing_about_a_maps_directions`, `known_issue_without_a_map_a_swap_makes_its_pair_two_way`, `a_swap_in_symmetric_gates_does_not_free_the_librarys_other_gates`, `a_swap_shows_nothing_about_a_maps_directions`, `a_swap_that_a_library_lowers_one_way_follows_the_map`, `a_swap_in_symmetric_gates_needs_no_rule_to_turn_them`, `the_cost_of_turning_an_inputs_swaps_does_not_outweigh_its_gain`.
