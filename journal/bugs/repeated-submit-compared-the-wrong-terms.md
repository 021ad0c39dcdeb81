# A repeated `submit --id` compared the wrong terms

**Symptom.** After `cluster undelete`, the same `submit --id --keep` was refused as another job. With another `--from` it was accepted, and that option did nothing.

**Cause.** An undeletion erased `keep_ms` from the submission, so that the job would not expire again. `--from` was stored only as the list of proofs that it had led to, which differs between two tries of `--from latest`.

**Fix.** No command edits a submission. Whether a job expires follows from its having been had back. Each input carries the argument of `--from`, a folder by its real path, and a repeat compares that.

**Not chosen.** Comparing the lists of proofs would refuse a true repeat whenever another job has finished meanwhile.
