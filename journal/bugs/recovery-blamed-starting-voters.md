# `cluster recover` blamed the links of voters that were just starting

**Found by** a test that failed once on a busy machine. Two of four logs were empty, and the command ran straight after the start. It said that one node could not go on with another.

**Cause,** by reading. An empty voter answers the others only after four seconds, and the command waits five for a leader. It then met a voter that had just fetched the log, beside one that still listed it as missing.

**Fix.** Before it refuses so, the command waits for a leader once more, as it does when a node refuses.

**Cost.** A true refusal takes a `--timeout` longer.

**Test.** `a_deletion_outlives_two_logs_of_four_that_are_cut_to_nothing`, unchanged. It meets that moment only by chance.
