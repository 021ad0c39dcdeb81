# A subroutine's swap came back against a one-way map

**Found by** the tester of programs, a model.

**How it showed.** A result had `ecr $2,$1` on a map with only `1 2`, and `verify --coupling` accepted it. A `cz` in a subroutine could do the same.

**Cause.** A subroutine's qubits took directions only from its own gates. The last check excused each order that the input's calls had, and a swap has both.

**Fix.** The reader notes where calls put each pair of a subroutine, also through other subroutines. A pair with no directed gate takes the direction of the pairs that it is called on,
for the search and for `verify`. If calls disagree, no one spelling would run, and the file's blocks stay as written.

Counting a subroutine's gates as gates on the called pairs would be simpler, but would change the directions of other pairs, and so the verdict on right results. Not built.

**Cost.** A file whose calls disagree gains nothing in any block. A file with a subroutine's body has its directions read once more.

**Tests.** `test_no_subroutine_runs_against_a_one_way_map`, `a_swap_in_a_subroutine_follows_the_pair_that_it_is_called_on`, `a_swap_that_calls_put_on_a_one_way_pair_in_both_orders_stays_a_swap`.

**A second model tester** found the same with `cz` and `rzz` as the library's gate. A new result now has those in the map's order too, which `so_does_one_that_becomes_symmetric_gates` tests. Still open: a subroutine whose own `cx` go against the map keeps them, as it may, but with no warning.
