# A cheaper result that verified was replaced by a worse one

**Found by** a tester of proofs, and a tester of the operator's tools.

**How it showed.** After `rules complete` or an upgrade, a rerun or a `fetch` replaced a result of 0 two-qubit gates by one
of 40. The proof was gone, and often the circuit too. `verify` had accepted the pair just before.

**Cause.** The output folder had a verdict of its own. It lowered the input as the present job did, and not as the proof
says, so it took the proof for another input's. It also hid every error.

**Fix.** `regraft_check::judge` is the one verdict of `verify`, the output folder and `store export`. The folder reads the
input again if a proof starts from other gates, and `fetch` judges by the built-in library that the job's is an edition of.
What does not verify or cannot be judged is copied, circuit and proof, and the cause is shown.

**Cost.** The input may be read twice. A result of the same input under another library of the same gates leaves a copy,
since that library may be a later edition.

**What was not done.** `fetch` has no input file, so it cannot verify a proof that starts from other gates than its job's. It
copies that pair.

**Tests.** `a_cheaper_result_of_an_earlier_edition_is_kept` and
`a_result_that_cannot_be_judged_is_copied_with_its_proof_and_the_cause_is_shown`, in
`crates/regraft/tests/local/folder/earlier.rs`.
