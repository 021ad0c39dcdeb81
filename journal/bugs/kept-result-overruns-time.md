# Verifying an earlier result overran `--time`

**Found by** a reading of the manual, and a tester who recorded requests.

**How it showed.** With a cheaper result of 300,000 gates in the folder, runs of 1 s took up to 2.1 s.

**Cause.** The new result waited for the verdict on the old one, however long that took.

**Fix.** The verdict is worked out on other threads, and the wait ends with the time or a signal. Each proof file carries an
attribute with the hash of what was checked, so an untouched result is kept even then. Any other that may be cheaper stays,
and its input fails. One that is no cheaper is copied and replaced.

**Cost.** Exit 1 where a short run finds a long result of an earlier release, or on a file system without extended
attributes.

**Tests.** `with_no_time_to_verify_a_cheaper_result_is_kept_only_as_it_was_checked`, in
`crates/job/src/client/destination/tests.rs`.
