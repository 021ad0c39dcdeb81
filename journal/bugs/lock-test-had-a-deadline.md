# The test of locks had a deadline in its set-up

**Found by** CI, once. The first run of `no_result_is_named_without_its_lock` failed after 5.5 s, and the test did not show what it had said.

**Cause**, inferred. That run had `--time 0s`, and a test beside it that syncs files took 5.3 s in place of 0.8. With the file system frozen for 4.3 s, the run says that `--time` ran out before the job began, as it should. So the test is wrong.

A lack of cores was the first guess. Over 1,000 runs on crowded cores all passed.

**Fix.** The set-up has `--tries 0`, which passes under that freeze, and asserts that its result can be bettered. Traced runs print their errors.

**Left.** Other tests need a short `--time` for what they test, so a stall of several seconds can still fail them.
