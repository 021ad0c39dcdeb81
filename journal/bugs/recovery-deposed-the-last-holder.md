# A recovery deposed the last holder of a circuit's gain

**Symptom.** Five of eight machines were destroyed, with all replicas of a circuit. After `cluster recover` its gain was gone, though its owner had lived.

**Cause.** An owner saves a copy once control says that a group is lost. Control was lost too, and the first thing that it said again was that the owner was deposed.

**Fix.** An owner that is deposed while most replicas on its way are silent saves a copy first, for up to two minutes. That needs no epoch. A successor whose own result is stale looks for such a copy.
With real processes, `fetch` had the reported gain 16 s after the recovery, once the files had a successor.

**What lost.** Keeping the owner under a new epoch: it may have committed rounds that the recovered log lacks.

**Test.** `an_owner_that_alone_has_the_gain_saves_it_when_a_recovery_deposes_it`. The earlier test could not tell this from the loss of the owner or of the input, which were often on the same five.
That one ends no voter, so `a_circuits_gain_outlives_its_five_replicas_and_most_of_control` does, and recovers control. The two losses that are left each have a `known_issue_five_replicas_that_are_lost_with_...`.
On eight and nine machines the input was on the circuit's five in 18 of 18 simulated placements, so that test has twelve.
