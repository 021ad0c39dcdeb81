# `fetch` looked for syndrome extraction in the routed circuit

**Found by** the testers of jobs and of clients' records.

**How it showed.** For a placed job, the warning of a lost distance was missing for a code, or was given for a circuit that is none.

**Cause.** The signs were sought in the stored circuit. A route's swaps hide them, or make them up.

**Fix.** They are sought in the input that the placement stores. It costs nothing.

**Test.** `fetch_warns_of_lost_syndrome_extraction_by_the_input`. A first test passed without the fix, since its small code was still recognised after routing.
