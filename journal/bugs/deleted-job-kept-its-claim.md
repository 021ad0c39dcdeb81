# A deleted job's claim made an empty cluster refuse a circuit

**Found by** a tester of nightly use.

**How it showed.** A client was killed while it sent a large circuit, and its job was deleted. For a minute a rerun failed with "lacks the memory".

**Cause.** A group's memory was given back when its input went. One that never had its input kept its claim.

**Fix.** Deleting a group drops its claim. One that a killed client had claimed and not yet listed now [ends with its connection](killed-clients-claim-stood.md).

**Cost.** None. **What failed.** Nothing.

**Test.** `a_deleted_group_that_never_had_its_input_gives_back_its_claim`.
