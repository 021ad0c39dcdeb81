# `verify` and `fetch` ended badly when short of memory

**Found by** a model tester.

**How it showed.** `verify` aborted. `fetch` left the old report beside new results, and its unfinished files.

**Cause.** Only `optimize` had the handler for that, and the second process that writes the report.

**Fix.** `verify` has the handler and exits with 2. `fetch` has both.

**Cost.** `fetch` starts a second, idle process.

**Tests.** `test_verify_exits_with_2_when_it_is_short_of_memory`, `test_fetch_short_of_memory_leaves_no_parts_and_no_old_report`.
