# `verify` panicked on a valid proof

**Found by** a tester of proofs.

**How it showed.** A proof that starts from defined gates, and has no lemma for a definition that it does not use, gave exit
101.

**Cause.** To count the input's gates, `verify` spells it. The speller looked for each definition among the proof's lemmas.

**Fix.** The speller takes definitions from the library's header. It also unfolds a gate whatever its angle, where it could
panic near the limits.

**Cost.** None.

**Tests.** `a_defined_gate_is_spelt_even_if_no_lemma_repeats_its_definition`, in `crates/rules/src/spell.rs`.
