# Ten gates on a wide register ran nodes out of memory

**Found by** a tester of large and odd inputs.

**How it showed.** Sixteen files of 250 bytes, each with ten Toffolis on `qreg q[4000000]`, aborted four of five nodes of 2 GiB.

**Cause.** Replicas, stewards, workers and the client kept tables with an entry for every declared wire, for each circuit, region and tile.

**Fix.** `DenseWires` numbers the wires that carry gates, and each holder of a graph works on those numbers: the checker's two graphs, the
extractor, the cut into regions, a tile under search, the spelling and the writer. Diffs name gates and no wires, so roots, IDs and proofs are unchanged.
A circuit with at most two wires for each gate keeps its own numbers.

**What lost.** Narrowing the circuit once, in the reader. That changes the root's ID, and leaves a region or a tile with the tables of the whole circuit.

The spelling at first looked up one-way pairs by the dense numbers, so such a circuit could not be written; `one_way_pairs_among_many_idle_qubits_keep_their_directions` shows that.

**Cost.** A sort of the gates' wires wherever a circuit is sparse. A statement on a whole register, such as `barrier q`, still uses every wire of it.

**Tests.** `a_batch_of_few_gates_on_the_widest_registers_fits_in_little_memory`, `regions_of_a_circuit_on_a_wide_register_fit_in_little_memory`,
`a_few_gates_on_a_wide_device_keep_to_its_pairs`.
