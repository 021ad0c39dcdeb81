# `status` left spares out of a circuit's `groups`

**Found by** a reading of the code. `groups` is to list every group that holds a part of a circuit, so a check of its `ready_replicas` missed spares. `status --wait` and a node's `jobs` did count them.

**Cause.** The list was made from the rounds, which name no spares.

**Fix.** It also has the circuit's spares. There is no cost.

**Test.** `a_second_move_saves_anew_the_spare_that_is_out_of_reach_by_then` (cluster).
