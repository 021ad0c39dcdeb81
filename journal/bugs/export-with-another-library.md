# `store export` refused the circuits of jobs and of earlier releases

**Found by** a tester of the store, and a tester of the operator's tools.

**How it showed.** For 42 of 45 uncut circuits of a job, and for every group of an earlier release, it exited with 2: "the best
selection does not follow from this input and library".

**Cause.** It replayed an uncut group with the library of `--rules`. A job's group has that library with lemmas, and an old group
has an earlier edition.

**Fix.** Every group is written as `fetch` writes it, with its own library. The pair then gets the verdict of `verify` against
the input, and both files are synced and named, or neither. Without `--rules`, the group's library is used for that too.

**Cost.** An export takes as long as a `fetch` and a `verify`.

**Test.** `a_circuit_of_a_job_is_exported_with_the_library_of_its_group`, in `crates/regraft/tests/local/folder/export.rs`.
