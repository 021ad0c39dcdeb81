# A stand-in reported carried gain as new

**Found by** reading, while the lines were united.

**Cause.** Only an owner's successor read what the first round says of the carried gain. A client that followed the groups itself wrote `carried: 0`, which claims a cold start.

**Fix.** Both read it, by one function.

**Test.** `a_fetch_that_stands_in_for_a_dead_owner_tells_carried_gain_from_new`.
