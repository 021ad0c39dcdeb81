# `verify` counted a turned input otherwise than the report

**Found by** the tester of devices.

**How it showed.** Under `--layout free` on a one-way map, `before.gates` was 21 in the report and 11 in `verify`.

**Cause.** The report counted an input that goes against the map as turned to it, even if it was then placed elsewhere. `verify` never did.

**Fix.** Both count it as turned just when it keeps its layout.

**Test.** `verify_counts_an_input_that_is_turned_to_the_map_as_the_report_does`.
