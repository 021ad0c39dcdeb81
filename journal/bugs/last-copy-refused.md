# A whole restore refused the copy that was made last

**Cause.** Of copies that are made one at a time, the last voter's has entries that no other has. Seven of nine voters may pass the gate. If they did so before they had heard that one, it was foreign, and its node stopped. A busy machine was enough for that.

**Fix.** While most voters that answer are copies, and none has passed the gate, they wait up to 15 s for the silent ones.

**Cost.** A whole restore that lacks a voter takes that much longer. A voter that comes later still is refused, and so may be one among snapshots of volumes, which show no sign of being copies.

**Test.** `restored_voters_wait_for_the_copy_that_was_made_last_but_not_for_ever`.
