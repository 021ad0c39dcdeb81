# `--regions 2` on a circuit of one gate did not end early

**Found by** a tester of the regions.

**How it showed.** The run waited for its last round, with nothing to search.

**Cause.** A circuit was cut whenever the option said so, and one that is cut can end only in its last round.

**Fix.** A circuit with fewer gates than regions stays whole.

**Cost.** None: each region would have had one gate.

**Test.** `a_circuit_with_fewer_gates_than_regions_stays_whole_and_ends_early`.
