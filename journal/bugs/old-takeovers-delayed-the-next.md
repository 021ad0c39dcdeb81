# Takeovers of long ago delayed the next

**Found by** a reading of the code against the promise that a slowed or silent extractor is replaced within 5 s.

**Cause.** A probe's patience doubled with each takeover that the group had ever had, so that slow machines would not depose each other in turn. After four, even plain restarts spread over
a long job, a paused steward kept its office for over 6 s. After six it was over 22 s.

**Fix.** One doubling lapses with each 30 s in office.

**Cost.** Where every steward is slow, a takeover may now come every 30 s.

**Left.** [Huge groups, and takeovers in a row](huge-group-kept-a-slow-steward.md).

**Tests.** `takeovers_of_long_ago_do_not_delay_the_next` and `takeovers_in_a_row_make_the_next_wait_longer` (steward).
