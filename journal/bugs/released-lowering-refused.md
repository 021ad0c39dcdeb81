# An earlier release's right result was refused, and a rerun replaced it

**Found by** a tester of the clients.

**How it showed.** For a file with `bit x;` and a gate `x`, `verify` said that e74ece1's proof was for another input. A rerun replaced its 34 `cx` by 72, with no copy. A file's own `h_custom` did the same.

**Cause.** This release lowers both otherwise, and a proof names its input by its lowered gates. An untouched result of another input is replaced.

**Fix.** If a proof names another input, `verify` and `explain` read the files again as e74ece1 lowered those two cases. Both lowerings are right. A rerun copies a cheaper result that
seems to be of another input, unless this release wrote it, which covers any other change of lowering too.

**Cost.** A proof for another input is refused after two readings. After an upgrade, a changed input leaves one needless copy.

**Tests.** `released_proofs_of_equal_circuits_verify` (`bit-named-as-gate` and `custom-suffix`, which were refused before), and
`a_cheaper_result_whose_input_an_earlier_release_may_have_lowered_otherwise_is_copied`.
