# A halted region lost the room for its next round

**Found by** a tester of the rounds, a model, as the rest of [halting without room](halted-without-room.md).

**How it showed.** A coordinator halted a region, and then died or carried it. Other circuits took the room that it had held, and the region was never searched again.

**Cause.** The promise of room was the coordinator's, and went with it. The halt stayed.

**Fix.** The halt itself is the promise. Whoever is refused berths for a region that is halted asks again for them as *owed*. A node then goes only by its measured memory,
so the room comes out of the quarter that is left to tiles. A dead coordinator's own berths [end with its connections](killed-clients-claim-stood.md).

**Cost.** Such a node cuts smaller tiles and admits no circuit until the old regions are closed, 30 to 60 s after the round.

**What still waits.** In each case the region's workers search on, and only remember their wins.

| Wait | Why it stays |
|---|---|
| The catalogue loses its majority after the halt | No group can be listed, and a final result rests on a halt being for ever. The promises let saving wait in a partition. |
| The nodes are near their ceilings | They would refuse the diffs of an open region too. |
| No replica has the memory for the review | The region could be moved unreviewed, like one that is out of reach. But a move [leaves some saved gain behind](late-gain-not-carried.md), which is what the halt is there to prevent. |

**Tests.** `regions_that_a_dead_coordinator_has_halted_get_a_round_though_others_have_their_room` and `a_halted_region_that_was_carried_moves_though_others_have_its_room` (client);
`room_that_is_owed_is_refused_only_if_the_memory_is_not_there` (node). `known_issue_a_halted_region_takes_no_diff_until_it_is_reviewed` shows the last wait.
