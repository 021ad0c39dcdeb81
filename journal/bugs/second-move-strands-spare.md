# After a second move, `fetch` needed the first spare

**Found by** a tester of the core. Three of eleven nodes died and a circuit moved. Three more died, which held the first spare too, and it moved again. After a rolling restart of the rest, `fetch` wrote nothing.

**Cause.** A mover skipped each left group that had a spare's *note*, and never asked whether that spare was within reach, or held anything. Readers chose one source for each group by such notes and by ranks.

**Fix.** A note only says where to ask (`job/src/regions/sources.rs`). Each root, and each way to a selection, is read from whichever replica of the group or of its spares shows it. A mover saves a new
spare unless the group or an earlier spare is within reach and shows the pick, and copies it from either.

**Cost.** A small question to each replica before each read of a group that has spares. If nobody shows what is needed, such a read fails after twice `--timeout`.

**Tests.** `a_second_move_saves_anew_the_spare_that_is_out_of_reach_by_then` (cluster), `a_move_does_not_rely_on_a_spare_that_is_empty` (job).
