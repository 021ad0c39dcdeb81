# A fetch in the moment that its job ended could beat the final result

**Found by** reading [the design](../final-means-recorded.md). It was not seen on real processes. It takes a later selection that is written in more gates than an earlier one.

| Cause | Fix |
|---|---|
| The client read the notes of fetched results when it ended a circuit, but one more selection could come until the group was closed. | It reads them again after the closing. |
| A note that came too late for the client was still heeded by other readers, until the record was saved. | A reader first notes its result as staged, which only the client heeds. It notes it as written once it has found the best unchanged. |
| That second look did not have to be fresh. | It must be. |
| A fetch of several circuits could hear of a final result after it had read an older best, and skipped all checks. | Only a record that was read before the best spares it those. |

A fresh look that finds the best unchanged began after the staged note was saved. So a better selection, its closure and the client's read all come after that note.

**Cost.** One more round trip at a job's end, for which time is kept. A reader's note takes a second save in place of a read.

**Tests.** `a_record_names_a_fetch_of_which_its_client_had_not_heard` and `a_fetch_that_hears_of_another_final_result_after_its_read_is_not_fresh` (client), for the first cause and the last.
