# `explain` passed a proof that `verify` refused

**Found by** a tester of proofs.

**How it showed.** `explain` exited 0 if a diff after the one that it showed overlapped another.

**Cause.** It placed diffs only as far as that one.

**Fix.** It places them all. The spelling and the output are still only for `verify` to check.

**Cost.** Explaining the first diff takes as long as explaining the last.

**Tests.** `a_diff_is_not_explained_if_a_later_one_overlaps_it`, in `crates/check/tests/check/proofs.rs`.
