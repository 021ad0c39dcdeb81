# One bad night lost the gain of all earlier nights

**Found by** the testers of nights and of jobs, both models.

**How it showed.** With `--out D --from D` and any edit, an outage, a signal or too little time wrote the bare inputs over the only proofs. 12 of 12 circuits lost about 100,000 gates of gain.

**Cause.** Carried diffs reached the result only after the store had the circuit's root, and never directly for a cut circuit. A result of another input counted as worthless.
The nightly unit deleted last night's job without asking whether its results had been written.

**Fix.** [One rule](../replacing-results.md#gain-that-the-successor-lacks) decides what may go. The client checks what is carried beside its saving, and that graph is the result until the store has a cheaper one.
The unit fetches before it deletes, and takes deleted jobs off its list.

**Cost.** A cut circuit's carried diffs are checked twice. A bad night copies each pair that it replaces, with three more syncs. Neither was timed.

**Rejected.** Fetching into the unit's own folder would put an older input's result over a newer one's.

**Tests.** `folder::uncarried` (local); `carrying::nights` and `a_circuit_that_cannot_be_saved_has_its_carried_gain_and_a_fault` (cluster).
