# A circuit whose saving was tried again had two groups

**Found by** a tester, which is a model.

**How it showed.** `status` listed the circuit twice, once with no gain, and `store best` called that group's bare input fresh. By reading, a client could also look for a fetched result in the wrong group, and end stale.

**Cause.** Each attempt lists a new group under the circuit's name, and each reader of the catalogue chose among them in its own way, or not at all.

**Fix.** `homes` names each circuit's own group, for all readers: the one that its client has opened. A group that was never opened [reads as stale](final-result-was-not-recorded.md).

**Cost.** The other groups still keep their disk space until the job is deleted.

**Rejected.** Using the first group again: its nodes may be the reason why it failed.

**Test.** `a_circuit_whose_saving_was_tried_again_has_one_group` (cluster).
