# Six kinds of its own result were refused

**Found by** model testers.

**How it showed.** A large unchanged result that began with a comment was taken for a user's file. A cluster refused its result for a held `rzz(0)`. `--keep-gates ccz` failed in a Braket subroutine. A free layout failed on two conditions that differ in their braces. A file's own reversed `rzz` failed alone in a block. `verify` refused an unchanged result in other words.

**Cause.** In each, a check knew one spelling of what the writer may spell in two.

**Fix.** A result may begin as any program does. A held gate that entangles nothing may be absent. The audit of moved statements ignores braces. A block is a body by the gate as its result reads it. A result may keep a swap on a one-way pair if it runs just the input's pairs as written.

**Undone.** For `--keep-gates ccz`, the subroutines of a Braket file with a Toffoli gate stayed as written. That [shut out right results of 0.4.0](two-right-results-of-0-4-0-are-refused.md), which is worse than a refusal. So that case is open again: `known_issue_a_kept_ccz_fails_in_a_braket_subroutine`.

**Tests.** `python/tests/test_sound_inputs.py`, `test_a_cluster_gives_a_result_for_an_rzz_of_zero`.
