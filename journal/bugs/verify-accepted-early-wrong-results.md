# `verify` accepted two kinds of wrong result of 0.3.0

**Found by** a model that read the changelog against the known issues.

**How it showed.** Results in which Qibo's `cu3` was lowered as Qiskit's, or whose values were declared in another order, verified.

**Cause.** An old proof is judged by the reading of its own release, and that reading had the mistake.

**Fix.** A proof of those eras is accepted only if the two texts show neither fault. A `cu3` counts only if it has a phase on its control, and values only if the program returns them. So a right result of such a file still verifies.

A warning would have left the exit code at 0. Refusing every old proof of such a file would have refused right results.

**Cost.** The input of such a proof is read once more.

**Tests.** `released_results_that_qibo_or_qdk_would_run_otherwise_are_refused`, and two in `early_faults.rs`.
