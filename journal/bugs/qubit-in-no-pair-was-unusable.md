# The Qiskit pass refused a circuit that needs a qubit in no pair

**Found by** the developer of the passes' checks, a model.

**How it showed.** An unrouted circuit on four qubits, one of which met no other, was refused by a target with a line of three and a fourth live qubit.

**Cause.** The program knows a device only as pairs, and takes a qubit that is in none for dead.

**Fix.** If no other attempt gives a result, the operations of such lone qubits are kept, so that to the program they only wait.

**What failed.** That alone. A map ends at its highest pair, and the program leaves out idle qubits that do not fit. So the map is renumbered to be as wide as the target.

**Cost.** A lone qubit's gates are then translated, and not merged. A circuit that is refused all the same takes more attempts.

**Test.** `test_an_unrouted_circuit_can_use_a_qubit_in_no_pair`.
