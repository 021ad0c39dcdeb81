# A small circuit that was refused once waited behind large ones

**Found by** a reading of [the fix that gave refused circuits 32 turns](waiting-circuits-crowded-each-other.md).

**How it showed.** Behind 200 regions that did not fit, one that did was not saved within 20 s.

**Cause.** A circuit kept its turn for all of its patience, 10 or 30 s, since each new turn packed its input again.

**Fix.** A refused circuit waits for a berth, which needs no input, and then is sent like any other. A turn lasts for one question and its pause. `Site::with_room_for` does that for circuits and regions alike.

**What lost.** A queue by size. A small circuit would still wait for a turn to end, and ending one early could cut off an upload.

**Cost.** Those that wait ask about 128 times a second in all, so each of 1,000 asks once in 8 s.

**Test.** `a_small_region_that_was_refused_does_not_wait_for_large_ones_that_were_too` (client).
