# A late round took the workers off the current one

**Found by** a tester of the core. A coordinator was cut off over the end of round 1, and saved its own round 2 when it came back. That had the
earlier `made_ms`, so it won, and the search of the other round 2 was left.

**Cause.** A coordinator announced its round without looking whether there was one already.

**Fix.** `Site::propose` reads a majority of the catalogue first, and drops a round whose number is taken. Only rounds of the same moment can still fork.

**Cost.** One more save and one read between two rounds.

**Test.** The simulation of rounds (job) asserts that a late proposal changes nothing.
