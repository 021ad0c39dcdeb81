# A finished job of 0.4.0 with a huge angle could not be fetched

**Found by** a model tester.

**How it showed.** After the upgrade, `fetch` exited with 1 for a job whose input has `rz(1e10)`.

**Cause.** The input was read as 0.4.0 read it, but the result as today, with a fence at that call.

**Fix.** The check of a fetched result reads it as its input was read. So does the owner's own check, which the test showed to refuse the result of such a job that still runs. Only such a job pays, with one copy of the text.

**Test.** `test_a_job_that_reads_a_huge_angle_as_0_4_0_did_can_be_fetched`.
