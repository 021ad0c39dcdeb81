# `compare` overlooked an input that had failed

**Found by** the design review and the tester of nights. With a new input that failed, it said "0 missing" and exited with 0.

**Cause.** It read only the reports' `circuits`, and not their `failures`.

**Fix.** Every input of the later job that has no result is `missing`. One that failed earlier and has left the suite is in no list.

**Cost.** An entry of `missing` can have `null` for both `old` and `new`.

**Test.** `compare_counts_a_failed_input_as_missing_though_it_never_had_a_result`, seen to fail.
