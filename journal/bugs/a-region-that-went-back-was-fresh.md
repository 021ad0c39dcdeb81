# A region whose disks had gone back was read as fresh

**Found by** a reading of the [open finds](../open-finds.md), by a model, which then showed it.

**How it showed.** A region's own ID read 4,647 gates, fresh. All five of its disks were put back to before any gain. It then read as its bare input, and fresh.

**Cause.** Five replicas that go back together agree. A circuit is held to what control has of it, and a bare group to its mark. A region was held to nothing.

**Fix.** A region gets a mark too. It is also held to each of its selections that a cut, a report or a final result rests on.
`status` now also names a job that has ended stale, and `fetch` of it always exits with 1, as in 0.3.0. The tests of such losses had stopped demanding that.
Three of them had also lost nothing: their circuit had no gate left, and was final before its disks went back.

**What lost.** The owner's picks alone. A read may show gain that the owner has yet to report. The mark alone misses a region that nobody has read.

**Cost.** A fresh read of a region asks control twice more, and writes to it if it shows new gain.

**Tests.** `a_region_that_goes_back_to_before_a_fresh_read_of_its_own_id_is_stale` and `a_region_that_goes_back_to_before_its_circuits_result_is_stale`.
