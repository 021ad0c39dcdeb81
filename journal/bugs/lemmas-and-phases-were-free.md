# The limit on work left out lemmas and the sum of phases

**Found by** reading. No slow proof was built.

**Cause.** Lemmas are replayed when a checker is made, before there is an allowance. Each diff paid for its own phase, but fractions with different denominators have a sum as long as all of them, and adding those costs the square.

**Fix.** The steps of a proof's lemmas have a fixed limit of 2³². One that grew with the proof could be bought with padding in a layout's inner proof. All the stored derivations together take under a sixteenth of it.
Each partial sum of long fractions is paid for before it is made.

**Tests.** `the_steps_of_lemmas_are_paid_for_and_all_the_stored_ones_are_far_within_a_proofs_limit`, `a_sum_of_fractions_is_paid_for_as_it_grows`. Neither goes through a whole proof.
