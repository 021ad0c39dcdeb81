# `jobs` goes back for a moment after a recovery

**Found by** a model tester of [the fix for lost rounds](lost-round-did-not-count.md).

**Symptom.** `jobs` had shown 157,230 two-qubit gates. After the recovery it showed the input's 177,952 for about 5 s, until the successor had checked the rounds. `fetch` stayed right.

**Cause.** By reading: `Reinstate` restores the rounds but not the reported best, and a running circuit with none is shown at its input's cost.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_jobs_goes_back_for_a_moment_after_a_recovery`, which is expected to fail.
