# An angle just below 0 was not folded into its range

**Found by** CI's test of Qiskit targets, once a change to routing had led its search to other gates.

**How it showed.** A result in `rz-rx-rzz` had `rzz(pi/4-0.7853981633974494)`, which is −1.1e-15. The manual promises an angle above 0.

**Cause.** A sum with π is rounded, so one at an end of the range was left alone, lest it be folded to and fro for ever. At the lower end that caution was needless.

**Fix.** Such an angle is folded if its negative comes out above 0, which no later fold undoes. The verifier does not judge ranges, so no stored result is affected. It costs two `x` for each such gate.

**Test.** `a_sum_with_pi_that_is_just_below_0_is_folded`, and the unchanged test that found it.

**Open.** A model tester of this fix found the same at the upper end: 28 of 1,328 edge cases stayed just above π/2, and five more came to exactly 0 for a reader. The test is `known_issue_a_sum_with_pi_that_is_just_above_the_range_stays_there`.
