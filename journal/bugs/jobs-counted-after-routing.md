# `jobs` counted a placed input after routing

**Found by** a model tester.

**How it showed.** `jobs` had 108 -> 80, and the report 72 -> 80.

**Cause.** Control knew only the cost of the first round.

**Fix.** An owner whose input was placed or reduced puts the given count before its note in the first round. No rule reads it, so no log replays differently.

**Cost.** Nine bytes in that note.

**Tests.** `test_jobs_counts_a_placed_input_before_routing`.
