# A cheaper result of 0.4.0 with a huge angle was replaced

**Found by** a model tester.

**How it showed.** `--out` held a valid result of 0.4.0 with `rz(1e10)` and 102 `cx`. A short run replaced it by one with 229, with no copy and no warning.

**Cause.** Such a call is now a fence, so the old proof seemed to be for another input. An untouched result of another input is replaced.

**Fix.** If the input keeps such a call, a proof that names another input may be of this one. A cheaper result is then copied, with a warning.

**Cost.** The old gain is kept as that copy, not as the result. After an edit of such an input, a cheaper result from before the edit is copied too.

**Test.** `test_a_cheaper_result_of_0_4_0_is_not_lost`. A first version lacked the seals of the proof, without which the pair was always copied.
