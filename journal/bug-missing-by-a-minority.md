# A saved parent was called missing while its holders were down

**Found by** `an_error_names_the_machines_to_start`, which failed about once in twelve runs on a busy machine.

**How it showed.** A root was saved on just the three nodes that then died. A save ended with "a record needs Root, which is missing",
and named no machine to start.

**Cause.** When its time ran out, the client reported the last refusal, though only a minority had lacked the record.

**Fix.** With most of the group down, that outcome is `unknown`, and names those nodes. It costs nothing.

**Test.** `a_parent_that_dead_machines_may_hold_is_not_called_missing`.
