# A gate on a pair that only the map has went either way

**Found by** a tester of the clients, after [the fix for routed circuits](routed-off-device.md).

**How it showed.** With the map `0 1`, `1 2`, `2 0` of a one-way device, a bridge over qubit 1 came back as `cx q[0],q[2]`, and `verify` passed it.
A library that defines `cx` by an `ecr` in the other direction gave no result for a routed input.

**Cause.** A map was read as a set of unordered pairs. The spelling judged a defined gate by its own direction, and not by that of its body.

**Fix.** A pair that a map lists in one order only is one-way. The directions are stored with the pairs, so `fetch` has them, and a stored map without
any is encoded as before. The spelling turns gates round to fit, and `verify` refuses a result that does not. An input that goes against the listed
order shows that the map has no directions. A defined gate is turned round if its body would go the wrong way.

**Cost.** No two-qubit gates. An undirected map that lists each pair once, with an input that happens to follow that order, is taken to be one-way.
The result then has some more one-qubit gates, and `verify` refuses an older result that goes against the order. Listing both orders avoids both.

**Left as it is.** `verify --coupling input` checks pairs only, so that older results pass. A library that reverses `cx` by definition and has
no rule to turn any gate round cannot write a one-way input, and that input fails.

**Tests.** `crates/regraft/tests/local/directions.rs`, `test_a_pair_that_only_the_coupling_map_has_keeps_its_direction`.
