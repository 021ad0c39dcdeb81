# A log with forged checksums passed a start

**Found by** a reading of the history.

**How it showed.** A selection's cost was lowered in a log, and the frame's checksum made to fit. The replica showed that best.

**Cause.** A start took the proofs and selections of its own log for checked.

**Fix.** A start checks them, and takes an entry that fails for damaged. Waking from sleep still does not, since it compares the digest with the one from before.

**Cost.** A start takes about twice as long: 3.0 s of processor time against 1.5 s, for a log of 39 MB from a million gates.

The `index` has [a fix of its own](forged-index-passed-a-start.md).

**Test.** `a_start_refuses_a_false_cost_in_a_log_with_forged_checksums`.
