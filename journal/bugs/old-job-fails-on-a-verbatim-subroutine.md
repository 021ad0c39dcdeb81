# A running job of 0.4.0 fails on a verbatim box's subroutine

**Found by** a model developer, while it [sealed those subroutines](sealed-gates-were-optimised.md).

**Symptom.** A job runs across the upgrade, and its search changes a subroutine that a verbatim box calls. That circuit fails, and `fetch` says to submit it again.

**Cause.** The job's input is still read as 0.4.0 read it, where the subroutine was open to the search. Today's check refuses the result, and the input is not given back in its place.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_job_of_0_4_0_fails_on_a_subroutine_of_a_verbatim_box`, which is expected to fail.
