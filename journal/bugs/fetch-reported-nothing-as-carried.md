# `fetch` reported nothing as carried

**Found by** the list of known issues, which had it with a test.

**How it showed.** The report of a fetched job had `carried` 0, and counted the carried gain as the search's.

**Cause.** Only the job's client knew the figure.

**Fix.** The note that comes before carried diffs now has their gain.

**Cost.** A few bytes for each circuit. Jobs of earlier releases never stored the figure, and still give 0.

**Test.** `fetch_reports_what_was_carried` (cluster).
