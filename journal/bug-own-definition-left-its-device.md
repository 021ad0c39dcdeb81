# A file's own `ccz` or `swap` came back off its device

**Found by** a tester of the clients.

**How it showed.** A file defined `ccz` for a line of qubits, or `swap` for a one-way pair. Its result had a `cx` that the device lacks, with exit 0 and no new pairs in the report. With the true map the `ccz` was refused as not routed.

**Cause.** A gate with a standard one's name and matrix was replaced by that, whose pairs are not the file's.

**Fix.** It is replaced only if its body has all of the standard gate's directed pairs, or the library has the gate. Otherwise it is expanded as written. Earlier proofs verify by the released reading.

**What failed.** At first such a gate kept its name. In 3 of 260 random files a fence also had a maker's gate that needs the standard one, and the file was refused. It now gets the suffix `_custom`.

**Cost.** None for the standard gates as Qiskit and pytket export them: 92 such files give the same bytes. An earlier job has only the lowered input, so `fetch` of it still has the standard pairs.

**Tests.** `a_standard_gate_that_a_file_spells_for_its_device_stays_on_it`, `a_standard_gate_on_other_pairs_is_kept_beside_a_makers_gate_that_needs_it`, and the case `own-one-way-swap` of `released_proofs_of_equal_circuits_verify`.
