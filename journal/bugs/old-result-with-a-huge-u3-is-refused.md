# `verify` refused a right result of 0.4.0 with a huge `u3`

**Found by** a model tester.

**How it showed.** 0.4.0's result for `u3(1e10,0.5,0.3)` adds nothing to the large angle. `verify` said that its fences are not the input's.

**Cause.** The input was read with a fence at such a gate, whichever release had made the proof.

**Fix.** If no other reading fits, both files are read as 0.4.0 read them, and so is the input of a job that it began. The result is then refused only if it has a sum with a huge angle that the input did not write, or lacks one that cannot have cancelled.

A first version took the arguments of the calls inside `u3` for angles that the file had written, and so accepted a wrong sum. The second test caught that.

**Tests.** `a_right_result_of_0_4_0_still_verifies`, `a_wrong_result_of_0_4_0_is_refused_and_neither_kept_nor_carried`.
