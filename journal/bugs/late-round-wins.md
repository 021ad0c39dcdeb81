# A late round took the workers off the current one

**Found by** a tester of the core. A coordinator was cut off over the end of round 1, and saved its own round 2 when it came back. That had the
earlier `made_ms`, so it won, and the search of the other round 2 was left.

**Cause.** A coordinator announced its round without looking whether there was one already.

**Fix.** `Site::propose` reads a majority of the catalogue first, and drops a round whose number is taken. Only rounds of the same moment can still fork.

A tester of the core then cut a coordinator off just after that look. Its round was saved 35 s later, and won: workers went back from 35,804 to 37,086, and the job ended stale.
Now a round gets its `made_ms` after the look, and the *later* of two wins. Whatever takes the place of a round that is held up has looked later. Only if two look at the same moment, as far as
the job's clocks can tell, and the later is then held up, can it still displace the other. A second note that confirms a round was not built: it leaves the same gap.

**Cost.** One more save and one read between two rounds.

**Test.** The simulation of rounds (job) asserts that a late proposal changes nothing. So does `a_round_that_was_held_up_on_its_way_does_not_displace_the_one_that_is_searched`.
