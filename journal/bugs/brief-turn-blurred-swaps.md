# A brief turn blurred a routed circuit's swaps

**Symptom.** In a batch with 2 s, a routed circuit of 439 `cx` kept about 130 in some runs, and over 200 in others.

**Cause.** A first turn began no lap while other circuits waited. Its walks dissolved the swaps, which the lap of a later turn could then not take out.

**Fix.** A tile of up to 2,000 gates has its first lap in that turn. [The figures](../laps-that-were-lost.md).

**Test.** `a_brief_turn_on_a_small_tile_has_one_lap_before_walks_blur_its_swaps`. The older test, that a brief turn has no lap, now has a circuit over that size.
