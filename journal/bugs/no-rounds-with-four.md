# No round began after a restart that one catalogue node missed

**Found by** a tester of the fixes to freshness. With four of five nodes back, a cut circuit stopped after its first round, with exit 0.

**Cause.** [Making results final](final-result-beaten.md) had each round wait for a fresh read of the catalogue, and four nodes that have gone on without the fifth give only stale ones.

**Fix.** A round needs only a majority's answers. Stale ones lack a circuit's end only if two of its holders' disks have gone back, and for that case the round is dropped if a replica of its parent's groups is closing.

**Cost.** With two disks rolled back, a third catalogue node away and all of those replicas out of reach, a round could follow a final result. Results are stale until the fifth node is back.

**Test.** `rounds_go_on_after_a_restart_that_one_of_five_nodes_misses`. The look at the parent's groups has none.
