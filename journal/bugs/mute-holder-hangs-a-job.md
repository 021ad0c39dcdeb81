# Stale replicas beside a mute holder hang their job

**Found by** a model tester of [the fix that caused it](final-without-the-third-holder.md).

**Symptom.** Of five nodes, one has a stalled disk, or is cut off from all but control's leader. Two others restart together. The circuit stays `running` with no `error`, and each owner gives it back after 30 s. It is postponed about 150 s late, with "its replicas do not weigh them". With the stalled disk, `status` names no node. That showed in 4 of 4 runs. Before that fix it ended 1 s late, marked `incomplete`.

**Cause.** The owner takes a stale group for away unless all five answer, but control awaits only nodes that are down. So `Closing::step` neither postpones the circuit nor writes its result.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None. The scripted tests have a holder that is down. One with a holder that reaches only the leader did not hang in the simulation, and we did not find why.
