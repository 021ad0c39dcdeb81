# After a blackout that one holder missed, its group counted as whole

**Found by** a model developer, by reading. Two of the four disks that came back may have been old copies. The fifth may then alone have had a confirmed diff, and yet a repair made reads fresh and the result final.

**Cause.** The rule that [awaits such a holder](repair-made-a-lacking-group-fresh.md) left out a region whose other holders had all restarted, so that a blackout would need no operator.

**Fix.** The exception is gone. No evidence could take its place: a reboot takes the marks in memory, and the other two disks may never have had the diff.

**Cost.** If a storing machine does not come back from a blackout, the running circuits that it held a replica of have stale results and are postponed. They are final once it is back, or after `cluster remove`. Groups of files and of ended rounds still go on without it, and merge its log when it returns.

**Test.** `a_region_awaits_a_holder_that_has_missed_a_blackout`.
