# `verify` accepted malformed lemmas, and `explain --lemma` any input

**Found by** a tester of proofs, with a second checker and mutated proofs.

**How it showed.** A lemma that repeats a `define` line could carry steps by rule 999999: `verify` said valid and `explain` panicked. Lemma numbers
could repeat, shadow listed rules or differ in count from the lines. `explain --lemma` exited 0 for a proof of another input. No unequal circuit passed.

**Cause.** Steps of such a lemma were skipped. The numbers were searched by bisection but never checked, and an unknown number stood for itself.
`explain --lemma` did not open the proof as `verify` does. The fuzz target never reached these columns.

**Fix.** Only a lemma with no steps counts as a definition. Numbers must rise, lie after the listed rules and match the lines, and settings of the search
are refused. Both forms of `explain` open the proof in the same way. A new fuzz target goes through lemmas, the spelling and bridges.

**Cost.** None. The program never wrote such proofs.

**Tests.** `crates/regraft/tests/local/verdicts.rs`, `the_steps_of_a_lemma_that_repeats_a_definition_must_hold_too`, and the fuzz target `verdict`.
