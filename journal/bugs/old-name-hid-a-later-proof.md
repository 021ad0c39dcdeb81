# A proof under an old name hid a later one, whose gain was then lost

**Found by** the tester of the operator's tools, a model, who renamed a circuit on two nights with `--out D --from D`.

**Cause.** Of proofs whose inputs are equally like tonight's, `--from` took one by the order of names. That could be the first night's. If another circuit had taken the second name, its result replaced the only copy of the later gain.

**Fix.** Of equals, the four longest are tried, or only the longest if one has the input's own name. The likest of the proofs that tonight's results may replace is tried too, since an older one can be likelier by one gate.

**A failed attempt** took the latest. A second tester showed that a copy of the folder, or a short trial under another name, then carries 68 of 820.
A proof does not state its gain, and trying all equals would carry 300 proofs to each circuit of a sweep over angles.

**Cost.** Up to four proofs of each kind are carried for a renamed circuit.

**Test.** `a_proof_under_an_old_name_does_not_hide_a_later_one`, `a_later_short_run_does_not_hide_a_better_proof`
