# Control forgot that an ended round had had absent holders

**Found by** a model tester, in two ways. Three replicas confirmed diffs while they were cut off at the end of a round. If they came back two rounds later as the owner was replaced, or a few seconds before the deadline, the result was final and unmarked without those diffs.

**Cause.** A region that is retired within 15 s of losing its majority gets no successor, so its holders' return left no trace in control. A successor looks again only at the round before the last, and at groups with an absence. An owner waits past its cutoff only for those groups.

**Fix.** Control notes each region that loses its majority when a node goes down. Once that is retired, its absence counts as over, and not as none, for as long as the job runs.

A successor could look at all ended rounds instead. It would then hold every round in memory, and wake every retired group, after each change of owner.

**Cost.** One group ID in control for each such region. Its circuit ends only once that region is weighed, which may be after the deadline. It was not timed.

**Still open.** A cut that is too short for control to see leaves no such note.

**Tests.** `a_successor_weighs_an_earlier_round_whose_holders_are_back` fails without the fix. Its first version did not: the simulated cluster's quick repair gave the region a successor. `a_result_weighs_an_earlier_round_whose_holders_are_back_as_the_search_ends` passes without the fix too, at each of about 40 moments that were tried. It has one diff, and the tester had 3,000. The tester's script for that second way passed three times after the fix, but also in one rerun before it, since its window is under half a second. So that way is mended by reasoning, and not shown to be.
