# Five faults of the nodes' spares

**Found by** the tester of [that change](../spares.md), a model, on real processes.

| How it showed | Cause | Fix | Test (regraft) |
|---|---|---|---|
| Six disks were 70% full, and two machines went down. Spares filled the other four, whose nodes exited. | A spare was placed like any group, down to the last megabytes. | Each of its nodes must have 256 MiB free, and room for sixteen such copies. | `no_spare_takes_the_last_room_of_a_disk` |
| Two old replicas came back and three were replaced. `fetch` gave an older result, though the spare had the final one. | Spares were asked only if the group's answer was stale. | A group is stale while a spare shows a better selection. | `a_spare_outdoes_a_group_that_has_gone_back_and_the_loss_of_both_is_seen` |
| `status --wait` passed after a group and its spare were both lost. | A spare's note excused the group for ever. | Only a spare that may still have the input does. | The same |
| A group that had gone back confirmed new diffs, which were never copied. | The spare had more diffs, and so counted as level. | The first replica copies whenever its own version has changed. | `a_spare_gets_new_diffs_though_it_has_more_than_its_group` |
| An outage of 4 s on a spare's nodes started more spares. | A spare that missed one call counted as useless. | It is waited for until its replicas count as gone. | Only the tester's script, with 80 groups |

**Cost.** A cluster with nearly full disks gets no spares. A read of a group that has a spare asks that for its status, and waits up to 1 s for a silent one.

The second fix [missed groups from `store create`](stored-groups-read-no-catalogue.md), and [made sound groups stale](readers-disagreed-on-spares.md).

**Left.** Without a client, a silent group cannot be fetched until its spare is made, even if the circuit has moved: `known_issue_without_a_client_a_silent_group_is_not_fetched_until_it_has_its_spare`.

**Since 0.4.0** there are no spares and no catalogue. Repair moves seats, and gives none to a node that is full. Tests: `a_full_node_keeps_its_seats_and_gets_no_more`, `gain_that_repair_has_copied_outlives_the_going_back_of_all_five_first_replicas`.
