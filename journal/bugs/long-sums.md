# Sums of symbols took memory as the square of the circuit

**Found by** a tester of large and odd inputs.

**How it showed.** 20,000 rotations, each by its own parameter, aborted a node of 2 GiB. Reading one sum of 10,000 terms took 3 s.
With 20,000 rotations by `pi/p` for different primes, the result could not be written in time.

**Cause.** Each merge copied the whole sum to add one term, and the replay, the caches and every replica kept all the partial sums. No bound counted
decoded angles. The reader and the global phase added term by term in the same way.

**Fix.**

- The search takes a new long angle only if what it adds is at least an eighth of it, or the tile is small. So sums grow as a tree, in n log n of memory, and still end as one rotation.
- One replay makes at most 64 MiB of angles, a quarter of what the checker allows. A rewrite's memory counts its angles, with their names and formulas.
- The reader adds terms in a map, and the phase adds fractions in pairs. Long fractions are not factored to be hashed or encoded.
- An input whose long angles, counted for each gate, pass 32 MiB plus 16 times its size is refused, alone. `verify` has no such limit, so earlier results stay valid.

**What lost.** A fixed cap on the terms of a sum. A low one leaves rotations and their CNOTs in place, and a high one still takes gigabytes.
A cap of 2,048 bits on denominators left CNOTs that an existing test expects to go.

**Cost.** Long sums take a few more passes to merge.
A file such as 30,000 rotations by `1e-9000` is refused; it took 2.7 GB. Ten times the first case, 600,000 gates, peaks at 1.4 GB in one process.

**Tests.** `many_symbols_on_a_wire_become_one_rotation_without_every_partial_sum`,
`steps_that_would_keep_every_partial_sum_of_many_symbols_are_refused`, `rotations_by_many_symbols_merge_in_little_memory`,
`long_sums_and_many_fractions_are_read_in_time_that_follows_their_length`, `a_short_file_of_very_long_angles_fails_alone`.
