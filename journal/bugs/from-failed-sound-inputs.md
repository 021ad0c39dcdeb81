# `--from` failed inputs that a cold run optimises

**Found by** the testers of nights, of jobs and of stress, all models.

**How it showed.** The store refused a carried selection, or lacked the memory for a cut circuit's regions. 10 to 14 of 40 inputs were never read. An unrelated proof of 12 million gates took all memory.

**Cause.** Carrying bounded rotations only at its end, and the store at each selection. Any refusal was fatal, and the opening stayed open beside its regions.
Each circuit took a third of the time left while it held a reader's turn. Sketches were not counted.

**Fix.** Selections end only within the bound, which carrying and the client now take from `NonClifford::exceeds`. The opening is closed first, and a refusal starts the search cold.
Carrying has turns of its own, and the wait counts. Work that would not fit in memory is left out.

**Cost.** The memory that carrying needs is an estimate, 100 bytes a gate and 30 a byte of proof, which was not measured. Near the limit a circuit may start cold that would have fitted.

**Tests.** `rotations_that_only_later_diffs_pay_for_do_not_fail_an_input`, `a_proof_that_is_too_large_for_the_memory_gives_a_cold_start`, `a_batch_that_takes_too_long_to_carry_still_has_every_result` (local).

**Afterwards.** On overloaded cores the cut circuit was still refused, in 2 of 5 runs. By the refusal's figures only the opening held the memory: a slow replica had not heard that it was closed, so its node refused for good, and the cold start too.
After a refusal the client now waits up to 30 s until every replica is closed, and tries again with its carried gain. Six runs then passed, which is weak evidence. No test shows this, since it needs a replica that is slow at that moment. One node whose syncs or writes were delayed by 0.2 to 1 s did not bring it about.
