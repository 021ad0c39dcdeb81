# An owner died with its steward, and readers waited for both

**Found by** the release's script for [slow takeovers](slow-takeover.md). With 64 search threads on one circuit, a new best came 5.7 to 9.1 s after the steward's node was paused.

**Wrong guess.** The crowd on four cores seemed to be the cause. But in the logs of a run that took 8.1 s, the takeover took 1.6 s, and the new steward selected at once.

**Cause.** That node was the circuit's owner too, and control's leader. A reader is shown only what an owner has reported, and control replaces an owner after 4 s of silence, counted from its own election.
Where the owner was elsewhere, the same run took 2.8 and 3.3 s. Nothing kept the two roles apart, so on five storing nodes they met in about one job of five.

**Fix.** An owner's node gets the last seat of its circuit's regions, so it extracts only after four takeovers. A successor is not chosen among the first seats while two other nodes have room.

**What lost.** Showing the replicas' best while the owner is silent would let a read beat the final result. Replacing owners sooner would depose those on busy machines, and each successor checks the whole way again.

**Left.** After the loss of an owner's own node, readers see no new best for about 5 s, or 8 s if it led control. The search does not stop.

With the fix, the script held in three of five runs on four shared cores, and 15 of its 17 takeovers took 1.9 to 4.1 s. The other two took 5.4 and 19.3 s, at a load of about 200 on 32 cores.
Their logs were not kept. The release took 7.5 s in its one run on those cores.

**Tests.** `a_new_best_is_read_within_5_s_of_a_stewards_silence` and `a_circuits_owner_is_the_last_in_line_to_extract_its_regions`.
