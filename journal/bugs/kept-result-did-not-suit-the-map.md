# A kept result did not suit the run's map

**Found by** the tester of layouts, a model.

**How it showed.** `--layout free` kept an earlier result with a conditioned gate off the map. With `--coupling all` it kept one in a device's register.

**Cause.** Kept statements were taken to be on the map because the input is, which a free layout does not ask. Of a layout only the width was looked at.

**Fix.** An earlier result of an input that had to be placed is judged as `verify` judges on a map. Its registers and its start must be ones that this run could give.

**Cost.** None.

**Tests.** `a_result_whose_kept_statement_is_off_the_map_is_not_kept`, `a_result_that_was_placed_on_a_map_is_not_kept_without_one` (local).
