# `verify` accepted a result that its readers take for another program

**Found by** a tester of proofs.

**How it showed.** Three edited results were valid. A Braket one without its `i q[1];` gave `11` where its input gave `101`. A Quantinuum one without its
`gate cp` had an overlap of 0.955 in pytket. One with a kept `ctrl @ U` said `OPENQASM 3.1` for its input's 3.0.

**Cause.** The writer keeps all three for the input's readers, but the verdict compared only what regraft's own reader goes by.

**Fix.** `check_read_alike` compares them, for every caller of `judge`. `verify` refuses such a result, and a rerun counts it as written in other words.

**Not chosen.** Requiring `is_written_like`, or equal editions, would refuse right results of earlier releases, which have an include or always say 3.0.
A stricter `Frame::matches` would make a rerun drop a cheaper result whose gates are right.

**What failed.** Counting a `cp` inside a kept definition refused right results of `e74ece1`: pytket misreads only a call outside of one. A sweep of 7,288 results of four releases and this build found that.
The check of editions refused 48 more, since `e74ece1` always wrote 3.0. No reader told them from their inputs by their gates, so proofs before version 4 are exempt.

**Cost.** Results of `e74ece1` are now invalid if they lost a Braket qubit or such a definition. A rerun writes them anew. The sweep found no other release's result newly invalid.

**Open then, and [fixed since](result-without-its-include-was-valid.md).** A result without its include is valid, though other tools cannot read it. Those fail with an error, and give no wrong answer. Refusing it needs a
list of the names that each reader knows without a definition, and any mistake in that would refuse a right result.

**Tests.** `crates/regraft/tests/local/verify/readers.rs`.
