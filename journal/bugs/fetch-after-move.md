# `fetch` failed after a move while the old group was away

**Found by** a reading of the manual's limits, and shown by a tester of the clients' record. All five replicas of a circuit died, and the client
finished it in a new group. `fetch` then exited with 1, though that group and the catalogue were whole.

**Cause.** Only the old group held the input, and the diffs that lead from it to the new group's root.

**Fix.** When it moves a circuit, the client saves the old root and its checked selections in a spare group (`client/pursuit/spare.rs`). A diff's ID depends
on the circuit and not on the group, so the same records fit. `fetch` reads from the spare if the old group shows less.

**Cost.** The client of a job on a cluster keeps the steps of the rewrites that it has checked: in memory up to the ledgers' 256 MiB, and past that in a
temporary file of about the proofs' size. A move uploads the old group once more.

**Since then,** [a node saves a spare too](node-saved-no-spare.md), and [the move waits for it](mover-died-before-its-spare.md).

**Test.** `what_a_circuit_gains_after_a_move_is_fetched_without_any_of_its_old_replicas` (regraft).
