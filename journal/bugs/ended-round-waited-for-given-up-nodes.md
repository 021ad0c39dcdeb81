# After a recovery, a circuit waited for the nodes that were given up

**Found by** a model tester of [reinstated rounds](../reinstated-rounds.md). A region of an ended round had lost three holders. The circuit was postponed for them until `--repair-after`, though `cluster recover` had given them up.

**Cause.** The circuit waited for that group's successor, and an ended region got one only after the whole time for repair.

**Fix.** In a group of a running job, a holder that is given up or removed counts as dead at once.

**Cost.** None.

**Test.** `an_ended_region_goes_on_at_once_without_holders_that_are_given_up`.
