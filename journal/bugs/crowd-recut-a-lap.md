# A crowd cut a tile in the middle of its lap

**Symptom.** One run in a few kept up to 11% more of a large routed circuit. In others one worker did nearly all of the search.

**Cause.** Laps run within the first pass, whose holder asked for no lease until half of the time had gone. A lap that had placed nothing by then did not hold its worker, so the steward cut the circuit for the crowd.

**Fix.** The holder of a large circuit asks as soon as the first lap has paid. Any other keeps its lap. [The figures](../laps-that-were-lost.md).

**Tests.** `a_first_pass_is_left_between_laps_only_if_a_crowd_could_share_the_next`, `a_first_pass_outlasts_its_lease_unless_a_crowd_may_share_its_lap`.
