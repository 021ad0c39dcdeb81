# Control's log had no scrub

**Found by** a model, while it ported `rot_beneath_the_page_cache_is_mended_in_every_block_of_a_log_and_a_library`. That test also spoilt the catalogue's log, which control's has replaced.

**Cause.** A voter read its file only at a start, and wrote it anew only then or for a snapshot. So on a quiet cluster rot could add up on all voters, and show at the next blackout.
A file that was [overwritten in place](log-overwritten-in-place.md) went on taking confirmed records too.

**Fix.** The task that writes the log also checks it, 64 KiB at a time, and compares it with the device. All of the log is in memory, so a file that fails the check is written anew, with no peer.
So is one that a stranger has written to, before the records in hand count as synced.

**What lost.** Writing the log anew every few minutes needs no check. But that holds up every sync for as long as a snapshot takes, and needs room that a full disk lacks.

**Cost.** A sync may wait for one read of the device, five times a second at most.

**Left.** A stranger's write that coincides with the log's own is found only by the next pass.

**Tests.** The one above, and `control_outlives_a_blackout_though_every_voters_log_was_damaged_or_overwritten_before`.
