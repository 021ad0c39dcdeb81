# Swaps made a one-way pair two-way

**Found by** reading, and shown by the tester of leads.

**How it showed.** With no map, a pair that had only a `swap` came back with `cx` both ways. A job of 0.2.0 did so for any pair with a swap, unless `fetch` got `--inputs`.

**Cause.** A swap shows no direction, and a pair with none was taken for two-way. Release 0.2.0 stored only the lowered gates, in which a swap runs both ways.

**Fix.** With no map, such a pair goes the way in which its first swap is written. That may be the wrong way, but both ways is sure to be. `verify` does not require it, so earlier results still pass.
A stored job that has no directions, though its gates show some, is of 0.2.0. Its pairs go the way of the gates that have no opposed neighbour in the list.

**Cost.** Up to four one-qubit gates for each such swap.

**Left.** The store of 0.2.0 has the same gates for `cx 0,1; swap 1,0` as for `swap 0,1; cx 1,0`, and for a file's own reversed `cx` as for the standard one. If every pair has a swap, it also looks just like a later job for a two-way device. Only `--inputs` can tell those apart. Demanding it of every such job would lock out users who no longer have the files.

**Tests.** `without_a_map_a_pair_with_only_swaps_goes_the_way_of_the_first`, `a_swap_in_a_job_of_0_2_0_with_no_map_does_not_make_its_pair_two_way`.
