# A killed client's claim stood for a minute

**Found by** a tester of nightly use, a model, as the rest of [a deleted job's claim](deleted-job-kept-its-claim.md).

**How it showed.** A client was killed while it sent a large circuit. A job of under a minute that needed the room failed with "lacks the memory".

**Cause.** A claim belonged to nobody, so only its age could end it. And the test against measured memory counted claims that had lapsed.

**Fix.** A claim belongs to the connection that last made it, and ends with that (`node/src/host/claimant.rs`). That frees a killed coordinator's berths too.

**What lost.** A life of a few seconds with renewals. A short job would still wait, and a starved client or a slow link would lose its room.

**Cost.** A live client whose connection breaks loses its claims, as it does on a node that restarts. A berth has them back within 15 s. An upload goes on, and its replica is held back if it does not fit.
A client whose machine falls silent closes nothing, and cannot be told from a paused one. Its claim has the minute.

**Test.** `claims_end_with_their_clients_connection_and_not_with_anothers` (node).

**Left.** A tester of the record, a model, showed that this cost is a bug. Each reset of a live client's connection lets another circuit in on top of an upload that goes on.
Nodes with room for one took 7 of 7, and in two of four runs a replica stopped. `known_issue_a_live_client_loses_its_claim_with_a_reset_connection` shows it.
Keeping the claims of listed groups would undo the fix, since a killed client's group is listed too. A claim would have to outlive its connection for a moment, and the client renew it on the next. That has not been tried.
