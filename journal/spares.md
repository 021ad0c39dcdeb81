# Spares for groups that are dying

## The problem

A group's five seats are fixed when it is founded, and nothing acted when their machines died. So deaths in turn added up: five deaths 30 s apart, on twelve nodes, lost a saved diff while seven
machines stood idle. With 16 of 24 nodes dead, 5 of 60 circuits were lost. Only an operator who replaced each machine prevented that.

## Options

| | For | Against |
|---|---|---|
| Move a seat to another node | Reads stay fresh, and saves go on | It needs one holder for each generation. The catalogue is a set that only grows, with no compare-and-swap, so that is consensus by hand. |
| Call the move's `copy_to_spare` for each weak group | It exists | It copies the way to one selection, once. Unchosen diffs and all later ones are missing. |
| Have each writer save in the spare too | No lag | Every writer must know of it, and a save would wait for two groups. |
| A sixth replica that only listens | The store's own copying | A change to the roster and the log's format, for the model check to prove again |
| **A surviving replica copies its saved records into an ordinary group** | No change to the store's protocol or to any format. The spare checks all that it gets. | A lag of one roll call. The result is stale. |

The last needs no agreement, since groups only grow: two replicas that copy at once save the same records, and two that found at once cost one more copy.

## The design

`owner/src/repair/` runs on each node.

1. **Roll call.** About once a second it asks each node that shares a group with it for the replicas that have stopped there. That is one call for each peer, however many groups they share.
   A replica is gone after 20 s. One that is catching up is not, or replacing two machines would copy each of their groups twice.
2. **Who.** The first seat that answers acts. Each later one waits 30 s for each before it, and acts only if no spare has what it held when it began to wait.
3. **Where.** It reserves a place, and founds a spare only if more sound nodes agree than the group or its strongest spare has left. So five machines with two dead or full make no copy, and nodes
   that accept a group and cannot run it are not tried for ever.
4. **What.** The spare is announced as soon as it has the input, so that any replica can finish the copy. Then come all saved diffs, all selections that count, and the closure if there is one.
5. **For how long.** It is kept level for as long as the job is kept, even if the group recovers. A spare that was quietly out of date would be a trap.

A spare has no steward until a reader asks it, which happens only when its group gives no fresh answer. With one from the start it would choose for itself, and might beat the group's final result.
With none ever, a diff that the group had saved and not yet weighed would be held and never counted.

**No storm.** Nothing starts for 20 s. A node copies four groups at once, the weakest first, and draws up its list anew after each roll call, so a partition that heals stops all copies that have not begun.
A node that is itself cut off cannot reach the catalogue, and founds nothing.

## What went wrong

The first version counted a senior as running until it was gone, after 20 s. With deaths 15 s apart each survivor then waited 30 s for a dead one, and no spare was ever made. A senior now counts only
if it has answered the last call. The script then holds with deaths 30, 15 and 8 s apart.

## Cost

- A node that holds circuits is no longer silent: it calls each peer every 1 s, plus 20 ms for each node of the cluster and 0.1 ms for each of its replicas. Those connections stay open. Not tried on a large cluster.
- A group with a spare takes twice the disk, and its diffs are checked twice. A move of a group that has a replica left can make two spares, since the move's own holds too little.

## Left

- The catalogue's seats are named in the cluster file, so nobody would find its spare. Three deaths among them stop the cluster until they are replaced: `known_issue_deaths_in_turn_among_the_catalogues_machines_add_up`.
- A group that has lost its majority takes no saves, and its reads stay stale. A running job moves on; a group from `store create` does not: `known_issue_a_group_of_no_running_job_takes_no_saves_after_a_third_death`.
- A stale read of a spare that has had to weigh diffs itself may be a little better than a later read of its group, if that comes back open.
- A selection or rewrite that only an earlier release would have accepted is refused by the spare, and the copy stops there.

**Since 0.4.0** there are no spares and no catalogue. Control [moves seats](../crates/cluster/store/README.md#successors) instead, and spares are only read, in imported jobs.
