# One worker's clock moved the cluster's time, which purged jobs

**Found by** a model tester. A worker that ran on through a blackout of eight days had a job with `--keep 7d` deleted, and a deleted one purged, seconds after the restart. Two jumps of its clock did both to one job.

**Cause.** A new leader took any node's count of the time. It also trusted its own, so a minority of voters that outlasted the rest did the same, as did a pause of all nodes.

**Fix.** Heartbeats carry no time, and [the leader follows its voters](../agreed-time.md). That page has the cost.

**Tests.** The three in `controller/tests/fleet/time.rs`, and those of `timekeeping.rs` for a leader's clock that jumps or drifts.
