# Many regions aborted their owner's node

**Found by** a tester, a model. Three circuits of 12,000 gates with `--regions 1000` aborted three of five nodes of 1 GiB. An owner took about 400 kB a region.

**Cause.** The heap was not at fault: a profile showed 16 kB a region there, and 468 new threads for 500 regions. Each region's task added its counts to the circuit's account as blocking work.
All came at once and waited for one lock, each on a thread of its own, with a stack of 2 MiB.

**Fix.** One thread adds the counts of all regions. Small work on one region goes by that region's size, and so takes no thread. Control also counts 64 KiB for each region that a user asks for.

**Test.** `test_many_regions_fit_a_small_node`.
