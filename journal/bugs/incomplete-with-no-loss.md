# A result is `incomplete` though no disk is lost

**Found by** a model tester of [the new closing](../final-means-complete.md), and a seed of the simulation.

**Symptom.** One of five replicas dies, and two others restart together. The circuit ends final and `incomplete`, though four intact disks have every diff. Without the restarts it is not marked. One seed also got the mark after three holders were wiped in turn, with nothing lost.

**Cause.** A restarted replica cannot catch up without three that have, so it [goes on stale](partly-stale-region-never-ended.md). The owner ends such a circuit with the mark, and does not wait for the fifth.

**Fix.** Such a circuit now [waits for the fifth](final-without-the-third-holder.md). The mark after three wipes in turn is [open](../../README.md#known-issues).

**Test.** `stale_replicas_wait_for_a_dead_holder_and_the_result_is_then_complete`.
