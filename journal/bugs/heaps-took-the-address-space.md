# Nodes under `ulimit -v` died with memory to spare

**Found by** CI, on the work towards 0.3.0. `a_circuit_that_the_nodes_lack_the_memory_for_fails_alone_and_finished_jobs_give_way` failed in
about half of its runs, with a stale circuit and half its gain. The product was wrong, and the test is unchanged.

**Cause.** A node allows 256 MiB for what it maps and does not use. On 32 cores that was 400 MiB: 192 for three further heaps of glibc, and 124 for stacks.
So it reached its limit of 976 MiB just below the 576 resident at which it counts as short, and aborted. With one of three nodes gone, nothing could be saved.

`a729cc34` has the same gap: 813 MiB mapped at 405 resident. It needs less on this workload, and passed 3 of 3 runs. So the failure itself was seen only in that later work.

**A wrong guess** was that an extractor had been refused memory.

**Fix.** Every command has one heap for each GiB of address space, up to four. That replaces a separate rule for clients. The allowance grows by a stack for each core past 32.

**Cost.** Under a limit below 4 GiB, more threads share a heap for blocks over 10 KiB. That was not timed.

**Test.** `a_node_under_a_low_limit_reserves_no_address_space_for_further_heaps`. Before the fix a node had 235 MiB of address space beyond its data.

## The same on the line of `296f3b10`

**Seen.** `a_circuit_that_the_nodes_lack_the_memory_for_fails_alone...` failed in about half of its runs, with a stale circuit and millions of duplicate diffs.
I suspected the refusal of diffs on a node that is short of memory. The nodes' logs showed that one of the three had aborted, so nothing could be saved.

**Cause.** A node allowed 256 MiB for what it maps and does not use. On 32 cores that was 400 MiB: 192 for three further heaps of glibc, and 124 for stacks.
So it reached its limit of 976 MiB just below the 576 resident at which it counts as short. `d82d189` has the same gap, but peaks at 385 MiB on this
work. With owners, and a finished job's replicas still awake, a node reaches 560.

**Fix.** Every command allows one heap for each GiB of address space, as clients nearly did already, and the allowance grows with the cores.

**Test.** `a_node_under_a_low_limit_reserves_no_address_space_for_further_heaps`
