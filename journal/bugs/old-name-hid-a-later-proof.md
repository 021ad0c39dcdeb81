# A proof under an old name hid a later one, whose gain was then lost

**Found by** the tester of the operator's tools, a model, who renamed a circuit on two nights with `--out D --from D`.

**Cause.** Of proofs whose inputs are equally like tonight's, `--from` took one by the order of names. That could be the first night's. If another circuit had taken the second name, its result replaced the only copy of the later gain.

**Fix.** Of equals, the latest with any gain is taken. The likest of the proofs that tonight's results may replace is tried too, since an older one can be likelier by one gate.

**Cost.** Up to one more proof is carried for each circuit.

**Test.** `a_proof_under_an_old_name_does_not_hide_a_later_one`
