# A spare that is made after a final result beats it in stale reads

**Found by** a tester of the clients' record, a model.

**How it showed.** Two replicas died with diffs that were never confirmed, and the job ended final at 17,758. They restarted while the other three were away, and filled a spare.
`status` and stale reads then gave 16,338, which is a right graph. Fresh reads gave the final result.

**Cause.** The two have no closure, so their spare is open, and its steward selects. A reader goes back to the final result only if it has a majority of the catalogue, and some group shows that result. `status` never does.

**Still open.** These were weighed on paper, and none was built.

| Option | Why not |
|---|---|
| No spare from a replica that has missed the end | If the other three are dead, it has the last copy of the input and of confirmed diffs. |
| Readers and `status` heed whatever record they know | That helps only while the final result and its record are in reach. |
| No steward for a spare of a circuit with a final result | The one left to try. A fresh read of such a spare must then not wait for weighing, and a spare that is open at the end must stop too. |

**Test.** `known_issue_a_spare_that_is_made_after_a_final_result_beats_it_in_stale_reads`

**Since 0.4.0** there are no spares and no catalogue. Control accepts one result for good.
