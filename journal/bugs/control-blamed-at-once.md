# A circuit whose time ran out as it was opened blamed control

**Cause.** An owner noted "control did not answer" before it asked control to commit a round. If the search ended in that moment, the circuit had a fault, and `optimize` exited with 1. That struck 4 of 700 circuits on a busy machine.

**Fix.** It is noted only after 5 s without an answer, and taken back when one comes.

**Cost.** In a job that is short of time anyway, a briefer outage is called a lack of time.

**Test.** `nothing_better_is_saved_after_a_fresh_result_of_a_huge_batch` found it, but meets that moment only by chance.

**Left.** With four of that test on six overloaded cores, some results "did not arrive in time" in seven runs of eight. Waiting longer after an overrun changed nothing. Also waiting again once circuits finish, and for longer pauses, left one in four, but under a lighter load, so it was not kept.
