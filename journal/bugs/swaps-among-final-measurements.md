# Swaps followed the final measurements

**Found by** a tester, and reproduced with random programs.

**How it showed.** Under `--layout free`, 10 of 150 programs with conditioned `cx` among their final measurements got gates after the first of those. None of 300 without such conditions did.

**Cause.** The router brought each conditioned gate onto a pair when its turn came, and swapped its qubits there and back if the pair went the other way.

**Fix.** Before the ending, backtracking looks for one nearby layout that serves all its statements in their directions, and token swapping leads there.

**Cost.** Those swaps are not weighed in the race, so there may be a few more.

**Left.** Conditions that no one layout serves, such as a triangle on a line, need swaps between them. No result avoids that.

**Test.** `no_swap_follows_the_final_measurements_if_one_layout_serves_the_conditions_among_them`.
