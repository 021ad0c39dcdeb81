# `cluster recover` deleted a circuit's saved diffs

**Found by** a model that reviewed the design, and shown by a model tester. Three of five replicas missed the entry that commits a round, saved diffs, and survived the loss of the other machines. The recovery removed all of their 286 to 1,719 diffs.

**Cause.** A recovery deposes each owner, which abandons the groups that no round lists. The surviving log had the group and not its round. Nodes removed an abandoned group's log unread.

**Fix.** A recovery moves such groups to the new stage `Unlisted`, in which they are kept and repaired. A restore or another history can abandon a group too, so a node also reads an abandoned log, and keeps it if it holds a diff.

**Not tried further.** Retiring the groups would have been shorter, but one that never got its root would make `status` report a lost job.

**Then.** The diffs were kept, but [did not count](lost-round-did-not-count.md) until the lost round was committed again.

**Cost.** See [the rule](../only-a-request-destroys.md).

**Tests.** `a_recovery_keeps_the_groups_whose_round_it_may_have_lost` and `an_abandoned_log_goes_only_if_it_holds_no_diff_or_its_job_is_purged`. Neither rests on a race.
