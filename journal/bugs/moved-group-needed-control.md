# A group whose first nodes had all died could not be read without control

**Found by** bringing back 0.3.0's test of deaths in turn on eight machines.

**Cause.** `store create` names a group by its first five nodes. Once those were dead and control had no majority, nobody could say where the seats had moved, though two copies ran.

**Fix.** The `store` commands then ask every node, as they already did for a bare ID. Workers do not: all of them would do so at once.

**Test.** `deaths_in_turn_lose_no_diff_that_was_saved_before_or_between_them`
