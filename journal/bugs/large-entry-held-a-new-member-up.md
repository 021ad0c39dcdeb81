# A large entry held a new member of control up for a minute

**Found by** a seeded test, once a change elsewhere had moved its timing. On a link of 100 kB/s, a new member had fetched a snapshot and then got nothing for over 20 s.

**Cause.** The leader was sending it an entry of 3 MB that the snapshot had held, and would have sent that twice, since the member did not know the leader yet.

**Wrong guess.** That only the last part of the copy went unreported. That was so too and is mended, but the test still failed.

**Fix.** Before an entry of over 512 KiB, the leader asks whether the member has it. One that is at the gate is sent none.

**Cost.** One round trip for each such entry.

**Test.** `the_leader_sees_each_part_of_a_snapshot_as_progress`, unchanged.
