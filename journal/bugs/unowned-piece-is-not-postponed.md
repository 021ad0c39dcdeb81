# A piece with no owner is not postponed

**Found by** a model developer, by reading.

**Symptom.** A piece that never gets an owner ends at its deadline, and its circuit has a fault. So does a circuit with gain from `--from`, if control has guessed its replicas too small and they never get memory. A whole circuit waits for room instead.

**Cause.** By reading: the owner of the whole circuit ends with what its pieces have at their deadline.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None. Four tries with real nodes of 520 to 780 MiB did not show it: the whole circuit got no owner either, and was rightly postponed.
