# Carried gain was reported as saved and undone

**Found by** `carried_gain_does_not_hide_that_nothing_searches`, once in four runs of the suite. Of 40 carried gates, the report said that 40 were saved and 40 undone.

**Cause.** An owner checks what it carries while the store still saves it, and takes the report's counts on a timer. A count that fell in between booked the gain under "no group".
The region then got its group, and the first entry looked like a line that had been left behind.

**Wrong guess.** That the owner's own copy had won a tie against the stored one. They are one region.

**Fix.** A region is counted only once it has a group.

**Test.** `carried_gain_that_is_counted_before_it_is_saved_is_not_reported_as_undone`.
