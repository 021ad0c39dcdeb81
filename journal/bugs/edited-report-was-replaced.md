# An edited `report.json` was replaced

**Found by** a model tester.

**How it showed.** A user noted in a failure's `error` why it had failed. The next run replaced the report, with no copy.

**Cause.** Only its keys were checked.

**Fix.** Its first field, `seal`, is a hash of the rest. A report that does not match is copied to `report.json.earlier-N`, with a warning.

An extended attribute is lost by `cp`, and a hash in `report.html` is wrong between the two renames, or when two clients share a folder. Neither was built.

**Cost.** A new field. A report of an earlier release is copied once.

**Tests.** `a_report_with_an_edited_value_is_copied_once_and_an_untouched_one_never`.
