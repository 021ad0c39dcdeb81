# Qibo's `cu3` came back with another matrix

**Found by** a tester (testers are models).

**How it showed.** An outcome's probability moved by 0.44. Qibo's `cu3` is that of the first `qelib1.inc`, with a phase of -(φ+λ)/2 on the control, and regraft lowered Qiskit's.

**Fix.** Qibo begins its files with `// Generated by QIBO`. In such a file a call of `cu3` is a fence, as Quantinuum's `cp` is, and the result has that comment too.
A file with no `cu3` is read as before. A free layout that cannot place the call fails, and does not lower it.

**The other gates.** Each gate that Qibo 0.3.6 exports was compared with Qiskit's of that name, where Qiskit's reader has one. Only `cu3` differs.

**Option.** Lowering it with Qibo's phase would optimise more, but would be wrong for whoever runs Qibo's export in Qiskit. A kept call is right for both.

**Tests.** `qibos_cu3_stays_as_it_is_written_and_under_qibos_name`, `test_a_cu3_from_qibo_keeps_its_meaning_there`.
