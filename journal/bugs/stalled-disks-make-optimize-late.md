# Stalled disks make `optimize` late

**Found by** a model tester of the record of requests.

**Symptom.** Two disks that hold the results stall in the last 1.3 s, and `optimize --time 6s` takes 15 s: 3 of 3. One disk did it in 4 of 32 runs. With the same nodes paused, eight runs took at most 6.1 s.

**Cause.** Not proved. The client's patience starts again after any long reply, while a read of a blob waits a third of `--timeout` on a stalled replica before it tries another.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_two_stalled_disks_make_optimize_late`, which is expected to fail.
