# Every idle worker did the first pass of one small circuit

**Found by** a trace of a job that left circuits unsearched. Four of five workers did the same first pass of 350 gates, while another circuit of the job had no worker yet.

**Cause.** A small circuit is leased whole to any number of rivals, also before its first diffs are in. Circuits are announced one by one, so all idle workers went to the first.

**Fix.** Others wait or go elsewhere until the first holder has reported and its diffs have reached the extractor, for three leases at most.

**Cost.** Rivals begin one short lease later. A circuit still goes unsearched, with a warning, if its holder gets no core for the rest of a very short job.

**Test.** `a_small_circuit_has_rivals_only_after_its_first_pass`.
