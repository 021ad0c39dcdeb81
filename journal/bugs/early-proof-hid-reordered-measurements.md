# The verdict on an early proof hid reordered measurements

**Found by** a tester of proofs.

**How it showed.** With its version byte changed from 5 to 3, a proof passed a result with reordered measurements, and `verify` printed what it does for an ordered one.

**Cause.** Proofs before version 4 make no claim on that order, so the outcome of the check was dropped.

**Fix.** `verify` says on standard error that the order is lost. The exit code stays 0.

**Not chosen.** Refusing would refuse results of three releases. Refusing a copy of the input in version 3 stops nobody, since the copy can be cut out too.

**Cost.** None.

**Test.** `the_verdict_on_an_early_proof_tells_of_reordered_measurements`.
