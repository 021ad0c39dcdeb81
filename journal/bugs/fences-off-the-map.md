# Gates in fences gave no direction, and the passes did not hold them to a map

**Found by** a tester of the clients, as two leads.

**How it showed.** With `if(c==1) cx q[2],q[0];` as the only gate on a pair of a two-way map, the result had `cx q[0],q[2]`.
With a list of pairs, both passes returned a circuit whose conditioned gate was off the list, which the command line refuses.

**Cause.** A frame held its fences' pairs without their order. A pass sent a kept operation as a `delay`, which has no pairs.

**Fix.** The frame keeps the order, which decides for a pair that has no direction yet. A one-way map still wins, so that a conditioned `swap` or `cz`
does not cancel its directions. With a map, a pass sends a `cx` for each pair in a kept operation, in one `box` with the `delay`.

**Cost.** With a map, a pass opens wide custom gates and boxes, and refuses a circuit that it used to return off the map.

**Tests.** `a_pair_that_only_a_fence_uses_keeps_its_direction`, `test_gates_in_control_flow_are_held_to_a_list_of_pairs` and
`test_conditioned_gates_are_held_to_a_list_of_pairs`, seen to fail.
