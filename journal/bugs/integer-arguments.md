# Arguments lost their types on the way to Braket

**Found by** testers of the clients and of the files, one case at a time.

**How it showed.** `g(3)` of a copied gate with `%` was written `g(3.0)`, which Braket refuses. `inner(3.0*t)` became `inner(3*angle_0)`, which it divides as an integer.
An input's own `rx(t/2)` with an integer for `t` got another meaning than Braket gives it. All of these verified.

**Cause.** Arguments were written from their exact values, which have no type. [Two](kept-gate-divided-integers.md) [fixes](float-factor-dropped.md) guessed the type from the callee.

**Fix.** Nothing is guessed. A kept definition has its arguments token for token (`qasm/spelling.rs`). `qasm/integers.rs` follows types and known values through a file's own gates;
a call in which an integer argument meets `%` or a division with a remainder is copied, and not lowered. `verify` uses the same walk to refuse a Braket result that divides other integers than its input.

**Cost.** Such a call is a fence. A Braket file of 200,000 calls of its own gate, each with another angle, took about 40% longer to read (one run, on a busy machine).
An earlier result is refused if it divides an integer otherwise, even where the two happen to agree, as for a loop over even numbers or an angle that has no effect, or if the argument with the division is written in other terms: about 1% of the earlier results of programs made to mix types.

**What lost.** Copying every call with an integer argument: `g(0)` and `g(4)` would be fences, and their earlier proofs would fail. A type in every number: it would slow all reading for the sake of a few files.

**Not ours.** Braket's simulator applies `pow(2) @ g` to each gate of `g` in turn. A result has the specification's meaning there.

**Tests.** `crates/qasm/tests/integers.rs`, and `test_an_argument_stays_an_integer_or_a_float` against Braket's simulator.
