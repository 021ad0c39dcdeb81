# Deaths among the catalogue's machines add up

**Found by** runs in which a third of the nodes died. It stays open.

**How it shows.** With three of the catalogue's five machines dead, or two dead and one restarted, the cluster takes no new job, however many others run.

**Cause.** Its seats are named in the cluster file, and only an operator gives one a new machine.

**Why no small fix helps.** These were weighed by reading, and none was built.

| Option | Outcome |
|---|---|
| A [spare](../spares.md), as for a circuit | It could be read, but a new job needs a save. If the spare took saves, a partition would give two catalogues that both confirm, and a fresh read of one would miss the other's deletions and final results. |
| Seats that pass to the next live node | A cut-off holder looks like a dead one. Two holders of one seat break the overlap of majorities, unless all agree on the move. |
| More seats | A majority of more still dies with most of the cluster, and five is built into the store's rules for catching up. |
| A restarted third that goes on with two peers | Its disk may be old, and only the two dead could show that. |

What would help is [seats that move](../seats-with-generations.md) by a real agreement, which is a feature of its own. Until then, replacing a dead machine frees its seat.

**Tests.** `known_issue_deaths_in_turn_among_the_catalogues_machines_add_up`, `known_issue_on_five_to_seven_machines_a_group_is_lost_with_the_catalogue`

**Since 0.4.0** there are no spares and no catalogue. Control replaces a dead voter at once. Test: `deaths_in_turn_among_the_first_five_machines_stop_neither_control_nor_a_group`.
