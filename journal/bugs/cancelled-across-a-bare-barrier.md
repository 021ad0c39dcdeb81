# A free layout cancelled gates across a bare barrier in a block

**Found by** a tester of layouts and the checker.

**How it showed.** `cx q[1],q[2]; box { x q[0]; barrier; } cx q[1],q[2];` lost both `cx`, and `verify` accepted that.

**Cause.** While swaps were taken out, a statement held every qubit only if it named none at all.

**Fix.** The [parser of statements](statements-renamed-by-tokens.md) notes a barrier or a delay with no operands, at any depth.

**Cost.** An earlier result that lost such gates no longer verifies.

**Test.** `no_gates_cancel_across_a_bare_pause_in_a_block`.
