# A reset of a whole register refused a free layout

**How it showed.** `--layout free` failed on a file with `reset q;`: "`reset q[1];` has not followed its qubits". That took a file with no include, as PennyLane reads them, whose qubits came to lie in another order.

**Cause.** The checker writes the moved file and reads it back. The writer joins `reset q[2]; reset q[0]; reset q[1];` into `reset q;`, which reads back in the order of the indices. The audit wants the statements in their old order, and rightly refused.

**Fix.** If the joined text is refused, the file is written with its resets apart, and audited again. The result is still joined, for PennyLane.

**Why not always apart.** Joining also moves resets past gates on other qubits, and proofs number gates by that list. Released proofs would no longer verify.

**Test.** `a_whole_reset_follows_its_qubits_in_any_order_and_stays_whole`.
