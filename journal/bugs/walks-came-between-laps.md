# Walks came between the laps of a crowd's tile

**Who found it.** A model that studied the night on 400 machines.

**How it showed.** Five large routed circuits spent 9,020 s on routing for 894 gates. Short benchmarks did not show it.

**Cause.** With ample time a crowd's tiles get a second opening lap. A tile that was not all of its circuit could not begin another, so it was tidied and walked, which dissolves its swaps. The lean lap then had three fifths of the job, and nothing to reroute.

Two smaller faults were beside it. Each tile's share of the cover was taken of a count that its own diffs had yet to change. And tiles with and without a second opening gave their lean laps different numbers, so some were not counted.

**Fix.** Such a tile goes straight on to its lean lap. The cover is a sum of gates, which each later report compares anew, and the lean lap has one number. [The figures.](../crowds-laps.md)

**Cost.** Its worker stays on the tile through both laps. A tile of a *first* lap is still walked afterwards.

**Tests.** `nothing_comes_between_the_laps_of_a_crowds_tile`, `a_lap_that_halves_its_tiles_ends_with_the_last_and_once_their_diffs_are_in`, `tiles_share_the_lean_lap_whether_or_not_they_had_a_second_opening`
and `a_tile_that_has_been_swept_is_soon_through_with_another_lean_lap`
