# A successor waited for a search that had ended

**Found by** the check `leader-stalled`, and traced by model testers on 0.4.0.

**How it showed.** An owner was killed, or its disk froze, just after `--min-gain` had ended the search. The job needed 4 s, and ran to its deadline of 20 minutes with no thread.

**Cause.** Only the owner knew that the search was over, and it had halted the regions. Its successor opened the search again, and waited for the gain to
fall over core-seconds that no worker spent on a halted region. An end by exhaustion was not recorded either.

**Fix.** The owner commits `EndSearch` before it halts a region. A successor finds that in its brief, and goes straight to weighing and writing, with the same reason
in the report. The record is of one round, so a circuit whose regions were lost is searched again.

**What was weighed.** A successor could take a halted region for the record, at no cost. But a halt does not say why. And after a recovery, control's last round may be
one that was cut and halted long before the search was over.

**Cost.** One more proposal for each circuit that ends early, and none in a local run. While control is away, such a circuit is not written until control is back or its
search time is over. An end by the deadline is not recorded: a successor may search until its own end, which is before the deadline too.

**Tests.** `a_successor_does_not_wait_for_a_search_that_has_ended` (scripted) and `the_end_of_a_search_outlives_its_owner_but_not_its_round` (control).
