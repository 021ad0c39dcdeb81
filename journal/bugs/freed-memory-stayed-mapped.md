# Under a `ulimit`, a second job aborted nodes that were empty

**Found by** a tester of the night.

**How it showed.** Five nodes under `ulimit -d` 1800 MiB ran a batch, which was then deleted. A circuit of 2 million gates, which fits fresh nodes, aborted three of them.

**Cause.** The limit counts what is mapped, and a node goes by what is resident. The system's allocator keeps each thread's heap mapped at its largest, and once it has freed a large block it puts the next ones there too.
The empty nodes had 670 MiB resident and 1,330 mapped.

**Fix.** Under a limit below 16 GiB a node has four heaps, and maps each block from 256 KiB by itself. The empty nodes then had 210 MiB resident and 940 mapped, and none died.

**What lost.** Mapping blocks from 1 MiB, with a heap for each thread: two nodes still died.

**Cost.** Only under such a limit. Side by side, the batch removed 2% less, in one run.

**Left.** Small blocks' pages stay mapped too. They are used again, but only for small blocks, so a node that has searched can map some hundred MiB more than it counts.

**Test.** `a_node_under_a_limit_unmaps_what_deleted_jobs_have_held`.
