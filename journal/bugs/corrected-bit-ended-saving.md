# With two nodes down, one corrected bit ended all saving

**Found by** the tester of the store, a model.

**How it showed.** A bit flipped in the input's frame on one of the last three replicas. It was corrected, and every save stayed `unknown`.

**Cause.** Over 11 KiB a checksum may point to the wrong bit, so only a start corrected such frames, since it checks their records again. A replica that starts needs three peers.
A replica that woke from sleep corrected no frame at all.

**Fix.** An open log keeps its fingerprint before and after each large frame, which shows whether a correction is right. Waking reads through the same correction.

**Cost.** 48 bytes of memory for each frame over 11 KiB.

**Test.** `the_last_three_replicas_go_on_saving_after_a_bit_flips_in_a_large_frame`
