# A diff that is saved during a cut misses the next round

**Open.** Found by porting `the_next_round_lacks_no_diff_that_was_confirmed`.

An owner picks each region's best, saves the new regions, commits the round, and only then halts the old ones. A diff that a late worker saves meanwhile is confirmed and stays stored,
but no later round has it. The same goes for what a lost majority brings back after its round has ended. No reader was shown that gain, so no best gets worse. The search must find it again.

0.3.0 halted first. Then a cut that failed, for lack of room or of the catalogue, [left the circuit unsearched](halted-region-lost-its-room.md), and workers must go on while control is away.
Carrying late diffs over, [as 0.3.0 did after a move](late-gain-not-carried.md), would fix both cases, except for diffs that the cut has parted. It was not built, and the loss was not measured.

**Test.** `known_issue_a_diff_that_is_confirmed_during_a_cut_is_not_in_the_next_round`.
