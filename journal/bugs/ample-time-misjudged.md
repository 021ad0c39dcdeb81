# A healthy job that lacked time got a `fault`

**Found by** a tester of the fix for [unsearched circuits](starved-holder-kept-a-circuit.md).

**How it showed.** A small file that expands to 2 million gates exited with 1 at `--time 2s`, and blamed the machines. So did short jobs on a far cluster, or with a hardware library.

**Cause.** Whether the time was ample was settled at the start, from the files' sizes alone.

**Fix.** It is judged at the end, from the lowered gates, the measured round trip and the library.

**Cost.** In those cases an unsearched circuit has only a warning, as with any lack of time.

**Test.** `time_is_not_ample_for_a_file_that_expands_a_far_cluster_or_lemmas`.
