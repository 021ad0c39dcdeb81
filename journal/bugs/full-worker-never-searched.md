# A worker with many gainless wins never searched again

**Found by** the tester of [the bound on proofs](../memory-of-proofs.md), which brought it.

**How it showed.** Under 1,600 MiB, a Fourier transform on 350 qubits came back unchanged after 100 s, at a peak of 405 MiB. With 8,000 MiB, or before that change, it lost half of its lowered gates.

**Wrong guess.** That the bound dropped a plan which would have fitted. A profile showed no prover at all: the thread only harvested.

**Cause.** A worker rests while its wins fill their room and a harvest is on its way. This first pass makes many wins that gain only later, and no harvest takes those. A rest counted as a search, so the worker published as soon as its last harvest was saved. It then rested for that empty harvest, and so on.

**Fix.** A rest is a step of its own, which leaves nothing to publish. That run now removes 49.5%, at a peak of 657 MiB.

**Cost.** None. Such a worker still takes turns with the store: 70 s against 30 s with ample memory, in one run each on a busy machine.

**Test.** `a_worker_whose_harvest_frees_no_memory_searches_again_once_that_is_saved`.
