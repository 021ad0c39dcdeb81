# A finished job's result was lost with the catalogue

**Found by** a tester of the fleet, a model.

**How it showed.** The catalogue's five disks were replaced by empty ones. Every group of a finished job kept three replicas or more, yet `fetch` could give nothing of a cut circuit, and only the old best of a moved one.

**Cause.** Rounds, spares and the final record were in the catalogue alone. A node kept only its own groups' listings, and saved them again only when it started.

**Options.**

| | Against |
|---|---|
| Save each round in the circuit's own group too | A second save in each round's pause, and that group may be the dead one. A closed group takes no notes. Jobs of earlier releases gain nothing. |
| Work the rounds out from the groups' names and roots | Picks, carried regions and forks would have to be guessed |
| Readers collect the entries from the nodes | Every read pays, and the catalogue stays broken |
| **Nodes keep a copy of what they read, and give it back** | One more file for each job |

**Fix.** The last, in `node/src/host/serve/relisting.rs`. Entries commute, so any node may save any again. A node does so when it starts, and when the replica that it turns to has fewer entries than it has read.
It keeps the listings of all the job's groups, or one that was only on the catalogue's machines would vanish unnoticed. It never saves a tombstone, since a restore may have undone that on purpose.
The [audit](lost-catalogue-looked-whole.md) still judges whether all is back.

A region that loses its own five disks is another matter: its part of the input or of the proof is nowhere else. `fetch` waited out its timeout for it, and said "the replica does not know yet". It now names the lost region at once.
If the region is of a later round, it writes the best that is left, and now fails too if that is worse than the recorded result.

**Cost.** Each node appends its jobs' entries to a file, with no sync. When it changes replicas and the new one is behind, it reads the catalogue from a majority once more.

**Tests.** In `operator::losses` (regraft): `running_nodes_give_a_wiped_catalogue_a_cut_job_back` and the two after it, and `a_fetch_names_the_region_that_is_lost` and the next. The three tests that such a loss is noticed now run on nodes that cannot keep copies.
`known_issue_a_result_is_lost_with_the_five_disks_of_one_region` shows what is left.
