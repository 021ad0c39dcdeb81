# A circuit with an unreadable frame had a fresh best

**Found by** a reading of the fix for [a cut circuit without its first round](no-first-round-read-fresh.md).

**How it showed.** A group with no gates, no round and a frame that could not be decoded gave the bare input as fresh. It was shown through the client library. No command is known to store such a frame.

**Cause.** A failure to decode counted as "not cut".

**Fix.** It counts as unknown, so the answer is stale. A region's frame is empty, and still counts as not cut. The only other reader, `fetch`, already fails on such a frame.

**Cost.** None. **What failed.** Nothing.

**Test.** `a_circuit_with_no_gates_and_an_unreadable_frame_has_no_fresh_best` (job).
