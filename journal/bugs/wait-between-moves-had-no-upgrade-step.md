# A change of `status --wait` had no upgrade step

**Found by** the tester of the operator's tools, a model. The manual of `a729cc34` has operators run `--wait` between moves off too few machines, and that now exits with 1.

**Cause.** `--wait` had been made to fail while a group cannot save. The changelog told of that, but gave no step.

**Fix.** The changelog has the step. The behaviour stays, since a pass must mean that every group can save.

**Cost.** None. There is no test, since only a document changed.
