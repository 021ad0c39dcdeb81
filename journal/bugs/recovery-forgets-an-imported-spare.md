# A recovery forgets an imported group's spare

**Found by** a model tester of the rule for shown results.

**Symptom.** Only the spare was left of a group of 0.3.0, and `status --wait` passed. After `cluster recover` with no log of control, it failed for good.

**Cause.** Only the import told control which spare stands for which group, and a recovery does not repeat that.

**Fix.** Each circuit's ending names its spares. The node that has the job adopted tells control of them.

**Cost.** None.

**Test.** `a_spare_still_stands_for_its_group_after_a_recovery`.
