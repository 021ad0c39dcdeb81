# Carried gain that the nodes had not taken beat later fresh reads

**Found by** the checker of a tester of the clients' record, a model: `optimize` wrote 668 two-qubit gates as stale, and `store best` then gave 738 as fresh. It was repeated on a node with room for a circuit's regions, but not for its opening.

**Cause.** The search then starts cold, and the client writes what it has carried. It noted only the cost that was saved, since a lower one would have been taken for a loss.

**Fix.** A note of its own kind has the written cost. A dearer read is stale, and shows no loss.

**Cost.** Such a job is fetched as stale for good. As for any stale result, the note is left out if the client reaches no catalogue at its end.

**Test.** `a_read_that_lacks_carried_gain_which_the_nodes_had_no_room_for_is_stale_and_no_loss`.
