# Seats with generations

## The problem

Nothing was ever copied again: a night on 400 machines that lost 40 left 121 of 300 circuits short of replicas for good. A seat must be able to go to another node. But its old
holder may only be paused or cut off, and the roster assumed one holder at a time: the old one would hear of the new start, list it, and count again.

The model has that failure in five steps. The old holder and peer 4 acknowledge a record, the seat moves, the new holder catches up from peers 1 to 3, and peer 1 acknowledges. The record is saved
on two current disks.

## The rules

Control raises a seat's generation. A replica logs the highest that it has heard of for each seat, and repeats all five in each status and answer. Peers need not be told in any order,
since the new holder's first status tells them, and their copy counts only once they have logged it.

| Rule | Without it | Test, in `crates/sim/tests` |
|---|---|---|
| A lower generation's word is void, for a replica and for a reader. Its holder stops when it hears. | The failure above; or it and two peers that lack a record give a fresh read. | `a_former_holders_word_must_be_void`, `counting_a_former_holder_is_caught` |
| A moved seat is one of the two lost disks. So two may move at once, and only while three others are caught up. | Three former holders save among themselves. | `control_must_not_move_a_third_seat` |
| It counts as whole when the replica of that generation is ready and not stale. Before that it never goes on stale. | Two new holders copy from each other and two peers. The fifth and the two former holders give a fresh read. | `a_new_holder_must_not_count_before_it_has_caught_up` |
| Without three caught-up peers, a start needs control's word on the seats. | See below. | `going_on_stale_must_wait_for_control`, `catching_up_from_all_peers_must_wait_for_control` |
| After any move, three new disks at once never catch up. | They vouch for each other, and saved records vanish from fresh reads. | `three_new_holders_never_catch_up_and_the_last_copy_is_merged_but_kept` |

## The price: three restarts wait for control

The aim was that restarted nodes need no control. That cannot be had together with former holders on any disk.

A seat moves, and its new holder catches up from peers 1 to 3. Peers 1 and 2 are then restored from older copies. They, peer 4 and the former holder know of no move, and look exactly like four
that go on without the fifth. They save a record on the former holder and two current disks. With a second move and one more old disk, five such replicas catch up from each other. No message among them
shows anything amiss, so only an outside word can.

Waiting until all four peers have logged a move cures the first case, but not two moves at once. So both shortcuts need `Config::are_seats_confirmed` or `Replica::confirm_seats`. While control is away, two
replicas of a group can restart and catch up. After three restarts, those three wait.

On five machines that would have cost too much: after a blackout control needs all five, so no four would ever go on without the fifth. A node therefore confirms the seats itself if it knows of no storing node outside the group.
To fool that, a sixth node must have joined and taken a seat, and be in none of the four's cluster files or data folders.

## Merging a former holder's log

`FormerLog` offers the log's entries to any current holder, which checks them as a peer's. The log may go once three current holders have acknowledged all of it. Saving its records again would have been refused by
every halted group. Letting the former holder talk as a peer would need a second address for one seat.

A log is kept for ever if its group never saves again, or if it has an entry that stands after one which nobody has.

## What went wrong on the way

- **Wrong guess:** that a new holder may go on stale like a wiped disk, which the older model allows. `fbd5419` left that to the node. The search with two moves found the fresh read above. A
  replica now logs its own generation only once it has caught up, so the log itself says that the disk is new.
- The first form of that fix wrote the event after the last commit, and 14 bytes stayed unsaved for ever. At least 8 of 200 seeds did not converge.
- With moves as one more random fault, 200 seeds lost no record to the planted bug. With a partition aimed at the former holder, the 169th did. With no other loss meanwhile, and copies counted
  at each save, the 5th does.
- One garbled status could name a higher generation and stop a replica for good. The generations now carry a checksum.

## Cost and coverage

A status grows by 9 bytes, and a move costs each peer one event of 14 bytes. A log's first such event changes its title to format 4, so its index is made anew once. Throughput was not measured.

The [exhaustive bounds](../crates/testing/store-sim/README.md#model-check) are small. Two moves with one restart did not end in eight minutes, and found nothing by then. Random walks of 18 million steps, with up to five
moves and six restarts, found nothing. Neither the model nor the seeds have closures, and the model has no late statuses. Seeds 0 to 3,999 pass, with 7,711 moves.

What nodes do with this is in [Healing](healing.md).
