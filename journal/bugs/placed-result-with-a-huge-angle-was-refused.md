# `verify` refused a placed result of 0.4.0 with a huge angle

**Found by** a model tester.

**How it showed.** 0.4.0's result with `--layout free` had `rz(1e10)` as it was written. `verify` said that the proof was made for another input.

**Cause.** Both files were read as 0.4.0 read them. But a placed circuit is written and read back, and that reading made a fence of the call.

**Fix.** It is read back as its input was read. That alone would accept a sum with a huge angle that 0.4.0 made while placing, since the result's angles were compared with the placed circuit's. They are now compared with those from before placing. Nothing was timed; the number of passes is the same.

**Tests.** `a_right_result_of_0_4_0_still_verifies`, `a_sum_with_a_huge_angle_is_refused_if_0_4_0_made_it_while_placing`.
