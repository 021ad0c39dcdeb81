# A pass manager lost the order of a `store` and a `break`

**Found by** a model, while it mended the direct call.

**How it showed.** Under a `PassManager`, a `store` after `if (c) break` came back before it.

**Cause.** Qiskit sorts each block by its wires before any pass runs. Two loops with the `store` on either side reach the pass as the same graph, in its operations, its parameters and its pickled state. An empty `PassManager` reorders them too.

**Fix.** The order cannot be had back, so the pass and the plugin refuse a block in which no wire orders some instruction against a jump, and say to call the pass directly.

**Cost.** A loop whose `store` did come first is refused too.

**Tests.** `python/tests/test_qiskit_jumps.py`.

`known_issue_a_pass_manager_refuses_a_loop_with_a_loose_store` shows what is still open.
