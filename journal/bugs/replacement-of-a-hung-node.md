# The replacement of a node that hung was never reached

**Found by** a model tester of the core, on 06930d9e.

**Symptom.** A paused node was replaced under its name, at another address. Control gave the new one its seats, but no peer reached it. Five groups lacked a replica after 210 s, where the cluster would have healed in 64 s if left alone.

**Cause.** A link tries the cluster file's address first, and goes on to the next after a handshake that fails. The system of a hung process still accepts connections, so that handshake neither failed nor ended.

**Fix.** Every handshake counts as failed until it has succeeded.

**Cost.** None.

**Test.** `the_replacement_of_a_node_that_hangs_is_reached_at_its_new_address`.
