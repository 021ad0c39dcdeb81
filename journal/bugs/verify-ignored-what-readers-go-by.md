# `verify` accepted a result that its readers take for another program

**Found by** a tester of proofs.

**How it showed.** Three edited results were valid. A Braket one without its `i q[1];` gave `11` where its input gave `101`. A Quantinuum one without its
`gate cp` had an overlap of 0.955 in pytket. One with a kept `ctrl @ U` said `OPENQASM 3.1` for its input's 3.0.

**Cause.** The writer keeps all three for the input's readers, but the verdict compared only what regraft's own reader goes by.

**Fix.** `check_read_alike` compares them, for every caller of `judge`. `verify` refuses such a result, and a rerun counts it as written in other words.

**Not chosen.** Requiring `is_written_like`, or equal editions, would refuse right results of earlier releases, which have an include or always say 3.0.
A stricter `Frame::matches` would make a rerun drop a cheaper result whose gates are right.

**Cost.** An earlier release's Braket result that lost or added a qubit is now invalid. A rerun writes it anew.

**Open.** A result without its include is valid, though other tools cannot read it. Those fail with an error, and give no wrong answer. Refusing it needs a
list of the names that each reader knows without a definition, and any mistake in that would refuse a right result.

**Tests.** `crates/regraft/tests/local/verify/readers.rs`.
