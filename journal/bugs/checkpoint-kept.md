# A run could keep its own checkpoint

**Found by** a tester of the clients, by reading.

**How it showed.** It was not seen. Under a library that spells its results, a checkpoint may have fewer gates than what
follows it. The clock would then decide the bytes of a run with `--tries`.

**Cause.** The output folder took a run's own checkpoint for an earlier result.

**Fix.** A checkpoint stays only if the final result is dearer than the other run's that it replaced.

**Cost.** A few one-qubit gates, rarely.

**Tests.** `a_checkpoint_does_not_keep_the_result_that_follows_it_out`, in `crates/job/src/client/destination/tests.rs`.
