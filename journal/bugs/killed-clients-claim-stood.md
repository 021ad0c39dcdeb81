# A killed client's claim stood for a minute

**Found by** a tester of nightly use, a model, as the rest of [a deleted job's claim](deleted-job-kept-its-claim.md).

**How it showed.** A client was killed while it sent a large circuit. A job of under a minute that needed the room failed with "lacks the memory".

**Cause.** A claim belonged to nobody, so only its age could end it. And the test against measured memory counted claims that had lapsed.

**Fix.** A claim belongs to the connection that last made it, and ends with that (`node/src/host/claimant.rs`). That frees a killed coordinator's berths too.

**What lost.** A life of a few seconds with renewals. A short job would still wait, and a starved client or a slow link would lose its room.

**Cost.** A live client whose connection breaks loses its claims, as it does on a node that restarts. A berth has them back within 15 s. An upload goes on, and its replica is held back if it does not fit.
A client whose machine falls silent closes nothing, and cannot be told from a paused one. Its claim has the minute.

**Test.** `claims_end_with_their_clients_connection_and_not_with_anothers` (node).
