# Deleting last night's job lost its gain

**Found by** a model tester.

**How it showed.** Once tonight's job was running, last night's was deleted. Of 24 circuits, 7 to 10 ended worse than the night before, with no warning.

**Cause.** Tonight's job only names the earlier proofs, and a deleted job's files were refused to everyone. No warning was given for a circuit with a free layout that had been carried.

**Fix.** A deleted job is kept for a week anyway, so a node may still read a file of it by its hash. Clients may not. If the job was purged early, the circuit is warned of.

Copying the proofs at `submit` would send a night's proofs through the client twice, before any input. Having control put off the deletion would be a new rule with new state. Neither was built.

**Cost.** A new call between nodes.

**Tests.** `test_deleting_last_nights_job_keeps_its_gain`.
