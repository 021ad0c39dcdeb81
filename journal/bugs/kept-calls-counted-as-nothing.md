# Kept Quantinuum calls counted as nothing, and a cheaper result was lost

**Found by** a tester of [the fix that keeps those calls](pytket-misread-cp.md).

**How it showed.** A rerun replaced `a729cc34`'s result, with 2 two-qubit gates, by one with 10 `cp`. It left no copy, and reported 0. A free layout refused `rccx` and `rc3x`.

**Cause.** A fence costs nothing. And a sealed pair whose proof names other gates was taken for another input's, which holds only while every release that seals reads alike.
A file with `stdgates.inc`, no version line and `cp(1/2)` lost its result in the same way.

**Fix.**

- An earlier result that lacks a kind of call which this run keeps cannot be compared by cost, so it is copied to `.unproved-N`. That covers any kept call, under any earlier reading or library.
- Reports and `verify` count each of the four as one gate, with the two-qubit gates that it lowers to.
- A circuit that cannot be placed with those calls is read again with them lowered, by the definitions in `hqslib1.inc`. `verify` already tried that reading.

**Rejected.** The earlier result is cheaper, and right by the include's meaning. It is replaced all the same, since pytket reads it otherwise than its input. Lowering the calls always would bring that bug back for all.

**Cost.** Where the calls are lowered for a device, pytket reads the result rightly and its input wrongly: no `rc3x` runs on a line. Gates in conditions, loops and other fences are still not counted, as in every release.

**Tests.** `a_result_that_has_lowered_the_calls_which_this_run_keeps_is_copied`, `test_a_kept_call_counts_as_it_lowers`, `test_a_kept_call_is_routed`.
