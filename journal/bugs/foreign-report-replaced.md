# A user's own report was replaced

**Found by** a tester of the clients.

**How it showed.** A `report.json` with a key `library` was replaced without `--force`. So was any page whose title began
with `regraft report`.

**Cause.** One substring of the first 512 bytes was the test, and it was made only at the start.

**Fix.** `report.json` must have the fields of a report and no other, and `report.html` its first and last words. `optimize`
looks again before it writes them.

**Cost.** Both files are read whole, twice.

**Tests.** `a_report_of_the_users_own_stays_however_like_ours_it_is`, in `crates/regraft/tests/local/folder/earlier.rs`, and
the test in `crates/job/src/client/own_reports.rs`.
