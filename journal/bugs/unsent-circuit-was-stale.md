# A circuit that Ctrl-C kept from being sent was called stale

**Found by** a tester of the record, which is a model.

**How it showed.** With no fault, an early Ctrl-C marked 12 of 12 circuits stale, with the advice to `fetch` them. `fetch` said that they had never been sent.

**Cause.** Every unsent circuit was taken to have a first round on its way to the catalogue.

**Fix.** An interrupted one is stale only if that announcement has begun, or its saving has met an error. It costs nothing.

**Test.** `a_circuit_that_ctrl_c_keeps_from_being_sent_is_not_stale` (cluster).
