# A file with two kinds of renamed gate gets no result (open)

**Found by** a tester of the files, in 1 of about 500 random files with redefined gates.

**How it shows.** A file keeps a call of `rz`, defines its own with another phase and keeps a call of that, and has an `h_custom` under a kept modifier. It fails with exit 1, since its result would not verify.

**Cause.** The modifier makes the reader take no `_custom` gate for a standard one. The input's `rz` still is one, the result's `rz_custom` is not, and so their fences are numbered differently.

**Not fixed.** A stricter reading of the input would renumber the fences of files that have valid proofs. Another name for `h_custom` avoids it.

**Test.** `known_issue_fences_with_two_kinds_of_renamed_gate_sort_otherwise`.
