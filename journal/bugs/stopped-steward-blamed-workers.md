# A steward that had been stopped handed a first pass out again

**Found by** a reading of the history ("a first pass may be handed out twice"). It shows in plain use: stop a local run of 400,000 gates for 6 s during its first pass, and let it go on. The
lease lapsed at once, another worker began the same pass, and the first one's work was thrown away.

**Cause.** A lease lapsed by the clock, though its heartbeats were only waiting for the steward. Any turn of over 2.8 s did the same, as on a starved node. With that mended, the
holder's next beat said that it had had 5% of a core, and the pass was revoked all the same.

**Fix.** Open leases are looked at four times a second. Whatever a gap between two looks exceeds half a second by is added to all their limits. A holder whose beat
is a second late measures its share of a core anew.

**Cost.** A steward whose every turn is long notices a dead worker later. A first pass is still handed out again on purpose, if its holder is silent or starved.

**Tests.** `a_steward_that_was_stopped_does_not_take_that_for_its_holders_silence` and `a_holder_whose_process_was_stopped_does_not_call_itself_starved` (job).
