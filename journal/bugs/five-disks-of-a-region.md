# A result is lost with the five disks of one region

**Found by** a tester of the fleet, a model. It stays open.

**How it shows.** All five disks of one region are wiped at once. `fetch` names the region and fails, even if it was of an earlier round.

**Cause.** A region's group is the only place of its part of the proof, and in the first round of its part of the input. Later rounds hold only the gates that came out.

**Why no small fix helps.** These were weighed by reading, and none was built.

| Option | Outcome |
|---|---|
| Write the last round's gates | They would have no proof, and every result has one. |
| Prove the gap anew | It is the search again, with a given goal. After a loss in the first round, its start is gone too. |
| Carry each round's proof into the next | The last round's groups grow with the whole job, and their own five disks remain. |
| A [spare](../spares.md) for every group | It doubles all disks and checks, and ten disks then do the same. |

What would help is a choice of how many copies to keep, or an archive outside the cluster. Both are features. Disks that die in turn do get a spare, and `optimize` has written the result and its proof to the user's folder.

**Test.** `known_issue_a_result_is_lost_with_the_five_disks_of_one_region`

**Since 0.4.0** there are no spares and no catalogue. A finished result is stored whole, and needs no region. Test: `a_result_outlives_the_regions_of_all_its_rounds`.
