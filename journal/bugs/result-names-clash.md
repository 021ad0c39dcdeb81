# A result did not load in its input's tool

**Found by** a tester of the reader, and one of the clients.

**How it showed.** A Braket file came back with `include "stdgates.inc"` if it defined `gate sx`, assigned to a variable `p`, or had only `U`. A file with
no include got one that clashed with its register `s`. `opaque cz` was renamed. Cirq could not load the braces added to an `if`, and pytket's barrier on
a bit was refused. `3.1` became `3.0`, `euler` became `exp(1.0)`, and a verbatim box gained a gate outside it. A rerun kept a result in another
dialect, and `verify` accepted a changed annotation.

**Cause.** The dialect was guessed from names that were not calls. Nothing compared the file's names with those that the result adds. `Frame::matches` left out the manner.

**Fix.** Only calls decide the dialect, and Braket's fences keep the file's own definitions. `clashes.rs` refuses an input whose result could not
have its names; `verify` does not ask it, so old proofs stand. The writer keeps the rest as written. `matches` covers annotations and the dialect, and
`is_written_like` decides what may be kept.

**Cost.** Frames have a third format; the first two still open. A standard result still verifies for a file with no include, as old ones must.

**Tests.** `names.rs` and `fences.rs` in `crates/qasm/tests`.
