# The client key could write as a replica

**Found by** a tester of the clients' record, a model.

**How it showed.** One hand-made `Adopt` request put an empty entry under the number of one that a cut-off replica had made. That replica's diff was then confirmed on three holders, was on one, and was lost with it.

**Cause.** A node passed every request on to its replica. This one is for seats that move, which no node's do, and its entries keep their IDs.

**Fix.** A node refuses it. No command sends it, so that costs nothing.

**Test.** `a_client_cannot_hand_in_entries_as_a_replica`
