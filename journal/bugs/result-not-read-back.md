# A result that did not verify was reported as checked

**Found by** testers of proofs, of files and of large inputs.

**How it showed.** `optimize` exited with 0, and `verify` refused its result or could not read it: with a defined gate, some
Braket files, some declarations, or over 50 million gates.

**Cause.** Checked meant that a ledger had checked the diffs. The spelling, the dialect and the writer come after that, and
nothing checked them.

**Fix.** Every result is staged by one function. It replays the spelling's steps, reads the file back as `verify` does, and
compares frame, gates and pairs. If they differ, that input fails, and no file gets a name. The causes have their own
entries.

**Cost.** Writing 2 million gates on one core takes 0.9 s in place of 0.4 s, and 3.3 s in place of 1.4 s under `rz-sx-x-cz`,
with 0.1 GB more memory. In a batch of 3,000 circuits of 300 gates it is one more reading of each: 0.14 ms, and under 1 s of
processor time in all. The timetable keeps that back from the search.

**What was not done.** The rewrites in the proof file are not replayed a second time, which would take as long as `verify`.
Only the file's length is compared.

**Tests.** `a_circuit_that_does_not_read_back_is_refused`, in `crates/job/src/client/readback.rs`.
