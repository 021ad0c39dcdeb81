# A later fresh result was dearer once it was spelt

**Cause.** The store ranks selections by their cost in `h`, `x`, `rz` and `cx`. Spelling merges gates, so its cost is no sum over gates,
and a selection with one gate fewer can be written in more. The same goes for turning gates round, and for a result that gives way to its input.

**Fix.** Replicas cannot rank by a cost that takes a pass over the whole circuit, so the cause stays. While a job is open, `fetch` notes the selections and the
written cost of such a result in the catalogue before it calls it fresh, and a later `fetch` that would do worse writes those again
(`client/src/reported.rs`). If either step fails, the result is stale. `optimize` and `store export` [came later](a-read-spoilt-a-job.md).
A timed run also keeps its own checkpoint if that is cheaper as written.

**Cost.** One note for each cheaper fetched result of an open job, and a second check of the circuit when `fetch` goes back. Not timed.

**Test.** `a_later_fresh_result_is_no_dearer_once_it_is_spelt`. Going back across rounds of regions, and the label of `optimize`, have none.
