# Routing gains little in scant memory

**Found by** a model tester, beside [a whole lap's lack of memory](whole-lap-left-no-memory-for-proofs.md).

**Symptom.** A routed circuit of two million gates has two threads under a `ulimit -v` of 1,200 MiB. After 40 s it had lost 1.2% with a whole first lap, and 4.0% before that change. So the weakness is older. This was not run again after the fix for whole laps.

**Cause,** by reading. A route whose proof gets no memory is dropped, and its lap still counts as done.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None.
