# An older copy hid the fault that had prevented a search

**Found by** `a_group_that_answers_and_cannot_save_is_moved_and_its_nodes_are_named`, which failed in about half of its runs once results waited for absent holders. No release had it.

**Symptom.** Three holders of a circuit answered clients and reached no node, so nothing was searched. `optimize` wrote the input, marked stale, with no fault and exit code 0.

**Cause.** The owner had saved two copies of the same cost: one during the search, and one after it that named the fault. It answered the client with the second. The client preferred the notes' best at equal cost, and that is either of the two.

**Failed attempts.** Two changes to the owner rested on guesses: explaining every copy from after the search, and never giving one from during it. With them, 2 of 6 and 7 of 10 runs failed. Both were taken out. A log of each save and each request then showed the cause at once.

**Fix.** At equal cost the owner's answer goes first, unless the other copy is a last result.

**Left.** When a postponed circuit has no owner to ask, the client still takes either copy.

**Cost.** None.
