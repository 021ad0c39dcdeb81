# Nodes under `ulimit -v` died with memory to spare

**Seen.** `a_circuit_that_the_nodes_lack_the_memory_for_fails_alone...` failed in about half of its runs, with a stale circuit and millions of duplicate diffs.
I suspected the refusal of diffs on a node that is short of memory. The nodes' logs showed that one of the three had aborted, so nothing could be saved.

**Cause.** A node allowed 256 MiB for what it maps and does not use. On 32 cores that was 400 MiB: 192 for three further heaps of glibc, and 124 for stacks.
So it reached its limit of 976 MiB just below the 576 resident at which it counts as short. `d82d189` has the same gap, but peaks at 385 MiB on this
work. With owners, and a finished job's replicas still awake, a node reaches 560.

**Fix.** Every command allows one heap for each GiB of address space, as clients nearly did already, and the allowance grows with the cores.

**Test.** `a_node_under_a_low_limit_reserves_no_address_space_for_further_heaps`
