# A stand-in waited for a majority that it did not need

**Symptom.** With most nodes silent in its last 5 s, `optimize` wrote a cut circuit without its reported gain.

**Cause.** Before it followed an ended region to its pick, it asked a majority whether that pick was lost, and waited for the answer. One replica is enough to follow.

**Fix.** The question now runs beside the following, after a head start of 200 ms in which it finds a replica that answers.

**Test.** `a_cut_circuit_has_its_gain_though_most_nodes_fall_silent_in_the_last_seconds`.
