# After a takeover, a first pass was made on small tiles

**Found by** a model's study of a night on 400 machines. One circuit kept 8.6% more `cx` in 20 minutes than in two, and its gain looked like that of a pass in many pieces.
That night's logs do not show that this was its cause.

**How it showed.** Four nodes had `regraft generate --family arithmetic --gates 600k --qubits 200 --seed 5` for 70 s. All were killed at the first gain, and started again.
06930d9e left 145,075 and 140,724 `cx`. The fix leaves 139,035 and 138,899, and one thread with no fault 138,219.

**Cause.** A steward gave large tiles only if it had begun on the bare root, and had heard no claim. But neither a saved best nor a claim shows that the first pass is over.
The best may hold its first stages only. A holder may claim its tile, and then die or starve. And the claims may cover only some of the large tiles.
By reading, the one small tile that a successor hands out at once could also take the place of a pass that had been put back.

**Fix.** The steward that sees the pass end saves a note in the group. A successor hands out large tiles until it has read that, of all gates that nobody has claimed.
A pass that is put back always gets a large tile again. A circuit of under 2,000 gates is never cut, and has no note.

**What lost.** Taking the claim of an ordinary lease for the sign. After a blackout nobody has a claim, so every circuit would open again, and one that repeats would race again.

**Cost.** One small write for each group of 2,000 gates or more. If the note is lost, or the group is from 06930d9e, a successor repeats the pass while the crowd waits.
Earlier releases pass over the note. A search `--from` an earlier result that is mostly new also gets its first pass on large tiles.

**Not fixed.** By reading, a circuit with 64 workers or more ends its first round at a planned time, even if a fault has delayed the pass. The rest of it is then made in regions.
`--regions 12` costs the circuit above 5%, as the user has asked for those seams.

**Tests.** `a_first_pass_that_is_lost_after_a_takeover_is_begun_again_whole` and `a_successor_gives_the_gates_that_nobody_claims_their_first_pass` (steward).
`a_first_pass_that_is_lost_halfway_with_its_steward_is_begun_again_on_large_tiles` and `a_successor_repeats_no_first_pass_that_is_under_way_or_over` (worker, in the simulated crowd).
