# A later fresh result is dearer once it is spelt

**Found by** a tester of the core and one of the operator's tools.

**How it showed.** With no fault, repeated fetches into new folders gave these two-qubit costs and gate counts:

| Job | A fresh fetch | The final result |
|---|---|---|
| `rz-sx-x-ecr` | 57, 210 | 57, 224 |
| The default library, on one-way pairs | 28, 82 | 28, 85 |
| `rz-sx-x-cz` with a cost on `x` | 61, 274 | 62, 277 |

Every result verifies. Under the built-in libraries only the gate count rises.

**Cause.** The store ranks selections in the gates of the search. The client then spells the best and turns its gates, and how many gates merge does not follow that rank.
Under `rz-sx-x-ecr`, `x 0; cx 0 1; x 0` is spelt in six gates, and the shorter `cx 0 1; x 1` in seven.

**Still open.** The written cost is no sum over diffs or regions, so the store cannot rank by it. These ways were weighed, and none was coded:

| Way | Why not |
|---|---|
| The client spells every saved selection | One spelling of 2 million gates takes about 2 s of processor time, which the deadline cannot spare for each. A cut circuit's earlier results are combinations of its regions' selections. |
| The steward withholds a selection that is spelt dearer | It spells the whole for each selection, and drops saved gains. Gates merge across regions, and a takeover or `store save` passes it by. |
| Readers save the cost that they returned | It needs a new kind of record, a save in each read, and a spelling before each closure. |
| Hand out the first selection with the best's two-qubit cost | It drops later gains: on one job's record of 12 circuits, two results would be better and one worse. It fails after a takeover, and with a cost on `x`. |
| Spell without merging, and weigh each gate by its spelling | Results grow, and stored costs change their meaning. |

`fetch` into the same folder keeps the cheaper result.

**Tests.** `known_issue_a_better_best_is_dearer_once_it_is_spelt` and `a_folder_keeps_a_result_that_is_spelt_cheaper_than_a_later_best` (regraft).
