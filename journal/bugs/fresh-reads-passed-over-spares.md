# A fresh read passed over a spare that was slow or cut off

**Found by** a tester of [an earlier fix](readers-disagreed-on-spares.md), a model. The last two causes were found by reading.

**How it showed.** A spare was ahead of its group by one unconfirmed diff, and a read gave its 12. With the spare 1.2 s away, or with the reader cut off from it and from the catalogue, a later read gave 14 as fresh. No disk was lost.

| Cause | Fix | Test |
|---|---|---|
| A spare that was silent for 1 s counted as not ahead. | It has as long as its group. If it stays silent, the read or the job's result is stale. | `a_spare_that_is_ahead_is_waited_for_on_a_slow_link` |
| A region or a group from `store create` was fresh without the catalogue, which names its spares and earlier reads. | Every fresh read needs the catalogue. `store create` begins its job as `optimize` does, so that a new group is still fresh on four nodes of five. | `a_stored_group_is_stale_without_the_catalogue` |
| The first replica to answer spoke for its spare, though it might lag. | A majority is read. | `a_read_is_stale_without_most_of_a_spare_that_may_be_ahead` |
| `store export` of a group from `store create` did not note its cost. | It does. | `so_is_one_that_goes_back_to_before_a_fresh_export` |

**Not chosen:** having stale reads note their costs too. They must work without the catalogue.

**Cost.** A sound group is stale while three replicas of the catalogue are away. So it is without three of its spare's, unless its final result is recorded, and a read waits for hung ones for up to `--timeout`.
One more round trip for a group with a spare, and for `store create`.

**Since 0.4.0** there are no spares and no catalogue. A read is fresh only once control has confirmed the seats. Test: `three_former_holders_that_are_cut_off_give_a_stale_best`.
