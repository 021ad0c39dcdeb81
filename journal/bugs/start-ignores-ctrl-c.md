# The wait for the catalogue ignored Ctrl-C and `--time`

**Found by** testers of jobs and of the clients' record. With three of five nodes down, `--time 5s` ended after 5.2 s, and Ctrl-C after 13.5 s with exit 2.

**Cause.** The wait was the whole of `--time`, or 15 s, from after start-up, and did not listen for the interruption.

**Fix.** It ends at nine tenths of `--time`, counted from the start, and at Ctrl-C. The inputs are then written as they are, with exit 130.

**Cost.** A cluster that first answers in the last tenth of a short job is not used.

**Test.** `ctrl_c_ends_the_wait_for_a_cluster_that_is_down` (regraft).
