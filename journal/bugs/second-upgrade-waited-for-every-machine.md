# After going back, the next upgrade waited for every listed node

**Found by** the tester of the operator's tools, a model.

**How it showed.** Seven nodes were upgraded, restored to 0.3.0 as the manual says, and upgraded again. With one of them away, the rest never began.

**Cause.** The first upgrade leaves the mark `keys/founded`, which a restore of the data folders does not remove. Any mark made a founding need all listed nodes.

**Fix.** A pledge now brings the voters that its mark names. The marks give way if three of the catalogue's nodes have an earlier release's folder, which is more than can have missed the upgrade,
and most of each mark's voters have pledged, so that the cluster of the mark can have no leader.

**Not chosen.** To let any earlier folder overrule the marks. One machine that had missed the upgrade could then found a second cluster with wiped ones.

**Cost.** A pledge is a few names longer.

**Test.** `an_upgrade_that_was_undone_everywhere_is_made_again_without_one_machine`.
