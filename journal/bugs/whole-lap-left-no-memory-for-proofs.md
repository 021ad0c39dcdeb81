# A whole first lap left no memory for its proofs

**Found by** a model tester, who read the change to [whole first laps](../whole-first-laps.md).

**How it showed.** A routed circuit of two million gates ran on two threads under a cap of 1,700 MiB, where the manual asks for 1,163. After 150 s it had lost 4.4% of its gates, against 40.1% before that change, and nothing warned.

**Cause.** A worker takes the largest tile that its spare memory holds, at the 450 bytes a gate of a first pass. A lap of routing also copies its tile, and needs memory to prove and replay each route. So every route was dropped, and the lap counted as done.
Earlier tiles of routed circuits were too small to show it.

**Fix.** A tile of a circuit with a coupling counts three times: for the tile, its copy and its proofs. That factor is an estimate. It changes nothing where memory is ample.

**Check.** After 60 s of processor time under that cap, the tester's case has now lost 12.5% in a development build, and lost 14.0% in a release build from before whole laps. Those are single runs. It takes minutes, so CI has no test of it.

**Cost.** Under a cap the first gains come later. A model tester stopped a circuit of 600,000 gates under 800 MiB after 70 s of processor time, and it had lost 16.5% against 32.6%. Longer runs went both ways: 101,787 left against 73,670, and 100,016 against 114,781. With ample memory 63,036 were left, so [a cap still costs much gain](routing-gains-little-in-scant-memory.md).
