# The page on proofs did not describe the bytes

**Found by** a tester who wrote a second checker from the page.

**How it showed.** That checker could read no proof with a decimal, π/3 or a symbol, and every anchor after a wide barrier was off.

**Cause.** The page described another encoding of rationals, and left out the ladder of a wide fence and the one spelling of an angle. No test tied it to the code.

**Fix.** The page is mended, and the format is unchanged. Its worked examples were worked out from its own text. **Cost:** none.

**Test.** `crates/check/tests/check/manual.rs` reads the examples from the page.
