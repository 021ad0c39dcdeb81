# One more turn of a repeated block lost the carried gain

**Found by** a model tester.

**How it showed.** The old input was a prefix of the new, and 44 of a gain of 290 was carried.

**Cause.** Gates were paired from both ends at once, and the two fronts met a turn apart.

**Fix.** Gates with the same whole past, or the same whole future, are paired first, from the end that agrees for longer.

**Cost.** Two more passes over an edited circuit.

**Tests.** `test_more_repeats_of_a_block_keep_the_carried_gain`.
