# `fetch` of a routed `b029919` job wrote a proof that `verify` called damaged

**Found by** a tester of the operator's tools, after an upgrade with no fault.

**How it showed.** The job's best had a `cx` against its input's direction. `fetch` turned it round and exited 0. `verify` then said
"an unknown kind of block", and `store export` failed in the same words.

**Cause.** The steps that turn a gate stand in a block of the spelling, which only version 3 has. The writer chose version 2 for a library
without lemmas, as every job of `b029919` has, and it chose before it knew whether a gate would be turned.

**Fix.** Every proof is written as version 3, with an empty block of lemmas if need be. The reader is unchanged, and `e74ece1` reads such proofs too.
They are about 50 bytes longer, and `b029919` cannot verify a result of its own job that this release has fetched.

**Test.** `a_gate_that_a_library_without_lemmas_has_turned_round_verifies`.
