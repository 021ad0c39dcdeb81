# A circuit that cannot gain warned every night

**Found by** a model tester.

**How it showed.** Each night said that nothing was carried for it, which buried the real warnings.

**Cause.** A proof with no diffs was treated as one whose diffs do not hold.

**Fix.** That cause is never shown. The others begin with the circuit's name, and are also shown if only its layout was carried.

**Cost.** `--from` a folder now sends such proofs to a cluster too, up to 1 MiB each.

**Tests.** `test_only_a_circuit_that_had_gain_is_warned_of`, `test_a_circuit_that_cannot_gain_gets_no_warning`.
