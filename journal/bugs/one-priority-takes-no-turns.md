# Circuits of one priority take no turns at the memory

**Found by** a model developer of [admission](../admission.md).

**Symptom.** A job has more circuits than fit at once. Those that come first keep the memory, and the others end with no search. `fetch` may blame the time or busy machines.

**Cause.** A circuit is suspended only for one of a higher priority.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_circuits_of_one_priority_take_no_turns_at_the_memory`, which is expected to fail.
