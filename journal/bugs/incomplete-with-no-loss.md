# A result is `incomplete` though no disk is lost

**Found by** a model tester of [the new closing](../final-means-complete.md), and a seed of the simulation.

**Symptom.** One of five replicas dies, and two others restart together. The circuit ends final and `incomplete`, though four intact disks have every diff. Without the restarts it is not marked. One seed also got the mark after three holders were wiped in turn, with nothing lost.

**Cause.** A restarted replica cannot catch up without three that have, so it [goes on stale](partly-stale-region-never-ended.md). The owner ends such a circuit with the mark, and does not wait for the fifth.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_result_is_incomplete_though_no_disk_is_lost`, which is expected to fail.
