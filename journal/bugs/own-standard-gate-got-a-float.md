# A file's own `crz` got a float for an integer

**Found by** a tester of the files, and by random programs compared with Braket's simulator.

**How it showed.** A Braket file defines `crz` in the textbook way, with `t/2`, and a kept gate calls `crz(3)`. The result had `crz(3.0)`, which Braket runs otherwise,
and `verify` passed it. A plain call of that gate got no result. Nor did a file whose own `x` or `cz` divides an integer inside, if the library has that gate.

**Cause.** A definition that equals a standard gate is an alias of it. [Keeping types](integer-arguments.md) asked whether the callee is the file's own after resolving the alias,
though Braket runs the file's body. `verify` compares the texts that reading writes, so it had lost the integer on both sides.
And an alias keeps its name, so the library's `x` would have run the file's body, which in Braket is no `x`.

**Fix.** The call is spelt as written if the gate that the file named is its own. A gate with a library gate's name, in which Braket computes with an integer whatever it is passed, is no alias, and becomes `x_custom`.

**Cost.** An earlier result with `crz(3.0)` for `crz(3)` is refused, even where only the global phase changes. One with `crz(4.0)` for `crz(4)` verifies.
A job that was stored with its own `x` unrenamed is read back without the renaming, so `fetch` returns it unless it also has the library's `x`.
`fetch` does not mark a job with the wrong `crz(3.0)` if a build between the two fixes stored it; `verify` refuses its result. It marks those of all earlier builds.

**Not ours.** Braket's simulator leaves a `gphase` inside `g` uncontrolled in `ctrl @ g`. A result has the specification's meaning there.

**Tests.** `an_own_gate_with_a_standard_name_gets_the_integers_that_it_got` and `a_library_gate_does_not_run_an_own_body_that_braket_rounds_in` in `crates/qasm/tests/integers.rs`,
and `a_job_whose_own_gate_would_now_be_renamed_is_returned_unless_the_library_needs_the_name`.
