# Workers idled from the end of a round that nothing followed

**Found by** a tester of jobs. Two workers that were cut off from a circuit with regions stood still from the end of the round. All workers did so while the catalogue had no majority.

**Cause.** A region closed at its round's end, and only a note in the catalogue opened anything else. A worker with no open circuit dropped its tile.

**Fix.** A region lives until its circuit's search ends or a later round is heard of. Workers keep their tiles through the pause and search them as standbys, and the region opens again once the next round is overdue.

**Cost.** If a round comes very late, what was gained after its pick counts only through the older round's sum.

**Test.** `a_worker_whose_next_round_does_not_come_searches_on_and_publishes_nothing` and `a_region_opens_again_unless_the_next_round_comes`.
