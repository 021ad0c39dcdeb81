# One flipped bit lost a large note

**Found by** a reading of the history.

**How it showed.** A bit flipped in the same 14 kB frame of all five catalogue logs, and the note was gone.

**Cause.** Over 11 KiB a checksum may point to the wrong bit, and notes cannot be checked, so such frames were given up.

**Fix.** A peer's whole copy is preferred. If none has one, the corrected entry is taken.

**Cost.** If every copy is damaged worse than by one bit, a wrong note is taken in at most one case of 250 a copy, where it was lost. The repair doubles the rest of the log.

**Tests.** `a_large_note_with_one_flipped_bit_on_every_disk_is_kept`.
