# An earlier job's right result did not read back, even with `--force`

**Found by** a tester of the files.

**How it showed.** `fetch` failed an e74ece1 job with `bit[2] z;` and a gate `z`, one with `euler` in a fence, and a Braket job with a register `qubit_1`. `verify` accepted all three results.
It also refused an earlier, equal Braket result with a register `qubit_7`.

**Cause.** The read-back compared a stored wording, such as `exp(1.0)`, with today's. Only `verify` had the [second reading](released-lowering-refused.md). And the fix for [captured names](invented-names-captured.md) renamed the formals of the standard
wording for any register of that pattern, also in definitions that are not written and where no formal had the register's name.

**Fix.** The result of an earlier job is read as that release read it if its frame then fits, both when it is written and when it is found in the folder. A stored frame whose text now reads as the same fences in other words is compared in those.
The standard wording keeps its names,
and a Braket result is refused only if a written definition, which its input does not have so, uses a register's name.

**Cost.** A second reading of such a result. A rerun of `optimize` still replaces an earlier result of the first kind, and keeps a copy if it is cheaper.

**Tests.** `an_earlier_job_in_another_wording_is_fetched_again_and_again`, `a_released_result_is_refused_only_if_braket_would_capture_a_register`.
