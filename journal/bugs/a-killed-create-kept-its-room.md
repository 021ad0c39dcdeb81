# A killed `store create` kept its room

**Found by** the port of a test of 0.3.0, which [freed it](killed-clients-claim-stood.md) with the connection.

**Cause.** Room is a record in control, and only a deletion ended that of a bare group.

**Fix.** The job of a `create` has a minute. If no input is attested by then, control retires the group, which gives back its memory. A later attestation brings it back.

**What lost.** Deleting the job. A slow upload would fail, and after a restore of control a group that was confirmed could be purged. Renewals would mend only the first. The end of the connection had let other circuits in after any reset.

**Cost.** A `create` that sends for over a minute has no room set aside for the rest. Its nodes then hold back what does not fit.

**Test.** `a_create_that_never_ends_gives_back_its_room_and_a_slow_one_has_it_again`, on the simulator's clock.
