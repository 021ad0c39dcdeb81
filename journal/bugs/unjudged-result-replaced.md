# A cheaper result that could not be judged was replaced

**Found by** a reading of the fix for results of earlier editions. `fetch`, or `optimize` on a pipe, moved a valid and cheaper pair to `a.qasm.unproved-1`.

**Cause.** A proof of an earlier edition may start from other gates than the job's, so verifying it takes the input file. With no verdict, the pair was
treated like one that is wrong.

**Fix.** A cheaper circuit with no verdict stays, and that input fails with the cause. It is not reported as the result, since nothing has checked it.

**Cost.** Such a run exits with 1, and needs another `--out` or `--force`.

**Test.** `a_cheaper_result_that_only_the_input_file_could_verify_stays` (regraft).
