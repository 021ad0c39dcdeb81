# A written best was replaced by the bare input

**Found by** a tester of the clients.

**How it showed.** With a library of `cx` and `rzz`, `barenco_tof_10` was on disk with 84 two-qubit gates after 2 s, and ended with its input's 192, stale, with exit 0.

**Cause.** A gate that no rule turns round was allowed in any direction that the worker's tile had. `cx` can be turned, so earlier diffs left reversed ones there, and an `rzz`
was then made along one. The spelling could not turn it, and handed out the input. A run's own checkpoint did not count as a result to keep.

**Fix.** For such a library the job's coupling carries the input's directions, and the search reads them there. A timed run keeps its own checkpoint if the next result has a higher cost.

**Cost.** None measured. A run of `--tries` still replaces its checkpoint, since its bytes must not depend on the clock.
A job that an earlier release left running has no directions in its coupling, and may end as its input, stale and with a warning.

**What failed.** Taking directions only from the tile's irreversible gates was not coded: an input of `cx` alone would never get an `rzz`.

**Tests.** `a_reversed_gate_in_a_tile_gives_no_direction_to_one_that_cannot_be_turned`, `a_timed_run_never_replaces_its_own_checkpoint_by_a_dearer_result`.
