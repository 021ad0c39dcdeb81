# What a user had added inside a report was overwritten

**Found by** a tester of the clients.

**How it showed.** A key added to a circuit or to `totals` in `report.json`, or a paragraph inside `report.html`, was gone after the next run into that folder, with exit 0.

**Cause.** Only the top level of the one, and the first and last words of the other, were judged.

**Fix.** Every object of `report.json` may have only the keys that some release writes. The page carries a hash of itself in a comment, which line ends do not change.

**Cost.** A page that a formatter has rewritten needs `--force`. An earlier release's page has no hash, so it is [copied](earlier-folder-overwritten.md).

**What lost.** A hash in `report.json` too. It would change that format, and refuse a report that `jq` had only indented.

**Test.** `a_report_with_the_users_notes_inside_stays`, seen to fail.
