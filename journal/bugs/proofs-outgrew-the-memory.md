# Dense QAOA and ZZ circuits aborted nodes and batches

**Found by** the tester of stress.

**How it showed.** One QAOA layer on 600 qubits asked for 1.6 GB at once, which ended a local batch with no report, or a node of 2 GiB. Four circuits of 200,000 gates aborted all five nodes of 1 GiB.

**Cause.** The linear prover had no limit on its steps, and no replay looked at the memory. Replicas' caches had fixed sizes. Workers searched on while their diffs were refused for lack of memory.

**Fix.** All of these [follow what the process can spare](../memory-of-proofs.md). That page also has the wrong guesses and the cost.

**Left.** A local run keeps every diff in memory, so it may still end early with a `fault`. A thread's caches (32 MiB) and an extractor's pool (16 MiB) have fixed sizes, so a small node with many threads can stay short and save little.

**Tests.** `test_a_proof_that_outgrows_the_memory_is_dropped` and `test_a_node_outlives_a_search_that_makes_diffs_faster_than_it_can_hold_them`; `diff/tests/spare.rs`; `search/tests/short_of_memory.rs`; `a_stack_caches_less_on_a_node_that_has_little_memory_free`.
