# A file's own `ccz` or `swap` came back off its device

**Found by** a tester of the clients.

**How it showed.** A file defined `ccz` for a line of qubits, or `swap` for a one-way pair. Its result had a `cx` that the device lacks, with exit 0 and no new pairs in the report. With the true map the `ccz` was refused as not routed.

**Cause.** A gate with a standard one's name and matrix was replaced by that, whose pairs are not the file's.

**Fix.** It is replaced only if its body has all of the standard gate's directed pairs, or the library has the gate. Otherwise it is expanded as written. Earlier proofs verify by the released reading.

**What failed.** At first such a gate kept its name. In 3 of 260 random files a fence also had a maker's gate that needs the standard one, and the file was refused. It now gets the suffix `_custom`.

A tester of the fix found two regressions. A rerun kept an earlier release's cheaper result with the standard pairs, since the released reading borrowed the coupling of today's. It is now used only if both have the same pairs; otherwise the result is replaced, with copies.
And under `ctrl @` such a gate was controlled gate by gate, which was dearer or left fences. There it is the standard gate again.

**Still open.** An own spelling of a gate that the library has, such as a reversed `cx`, is still taken for that gate. Results define such gates and must read back as them, so this was not tried.

**Cost.** None for the standard gates as Qiskit and pytket export them: 92 such files give the same bytes. An earlier job has only the lowered input, so `fetch` of it still has the standard pairs.

**Tests.** `an_earlier_result_with_the_standard_gates_pairs_is_not_kept`, `under_a_control_a_gate_that_is_spelt_for_a_device_is_the_standard_one`, `known_issue_an_own_spelling_of_a_library_gate_loses_its_direction`, `a_standard_gate_that_a_file_spells_for_its_device_stays_on_it`, `a_standard_gate_on_other_pairs_is_kept_beside_a_makers_gate_that_needs_it`, and the case `own-one-way-swap` of `released_proofs_of_equal_circuits_verify`.
