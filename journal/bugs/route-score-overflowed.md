# The score of a long route overflowed

**Found by** earlier work on long routes, whose case was not recorded.

**How it showed.** The score overflowed in the beam. A test build then panics. A release build wraps round, and so ranks the dearest routing first.

**Cause.** A score was the cost so far times 1,024, in 32 bits, and one leg can cost over two million `cx`.

**Fix.** Scores and outlooks have 64 bits. A rank still fits one word, with 40 of them.

**Test.** `a_route_of_millions_of_cnots_is_scored_without_overflow`.
