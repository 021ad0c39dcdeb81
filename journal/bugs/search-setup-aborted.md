# Setting up a search aborted a client that was short of memory

**Found by** the test of a known issue, for a lone input, and by a tester of the fixes, for a batch with `--tries`.

**How it showed.** 300,000 gates under 150 to 240 MB, or 3 million beside three small circuits under 800 MB: the run said that it ends early, waited 20 s and aborted, with no result and no report.

**Cause.** Filling a replica, an extractor and a tile cannot be stopped, and took the room that the writing needed. Only a batch with `--time` asked first. With `--tries`, circuits took turns by threads and not by memory.

**Fix.**
- Before such a search is set up, the process is measured. If 200 bytes a gate and up to 32 MiB are lacking, the input is written unsearched, with a fault. If 180 bytes a gate are lacking, it fails at once.
- With `--tries`, circuits also take turns by memory, as in `fetch`.
- A lone input that has gained nothing waits only 3 s for a refused block.
- If a block is refused for good all the same, `optimize` and `fetch` say so and exit with 2 (`regraft/src/exhaustion.rs`).

**Cost.** A search that might just have been set up is not tried. The limits lie below those at which generated circuits of 300,000 and a million gates first gained.

**Left.** The last resort comes after 20 s. It was seen at 120 MB and below, and once after a million gates had gained under 490 MB. It [leaves a report](out-of-memory-left-no-report.md).

**Tests.** `a_lone_input_that_is_far_too_large_for_its_memory_gets_a_result_or_an_error` and `a_batch_on_tries_outlives_an_input_that_can_be_read_and_not_searched`.
