# A damaged proof could be kept as checked

**Found by** a lead from a tester of the fixes to the output folder.

**How it showed.** In a unit test: a proof with one bit flipped, and its length and time unchanged, still counted as checked. A run with no
time to verify it would have kept it, and exited with 0.

**Cause.** The attribute that vouches for a pair knew the proof only by its length and its time of change.

**Fix.** It covers the proof's hash.

**Cost.** Each proof is read once more when it is written, and when a later run has not verified it by the end.

**Test.** `a_proof_that_has_rotted_is_not_vouched_for`, in `crates/job/src/client/destination/tests.rs`.
