# Braket divided a kept gate's parameter as an integer

**Found by** a tester of the clients.

**How it showed.** With `gate turn(t) a { rx(0.5*t) a; }` and `turn(i)` in a loop, Braket's simulator gave a probability of 0.005 for the input and 0.292 for the verified result.

**Cause.** The definition was written with `angle_0/2`. Braket passes an integer argument on as it is, though by the specification a parameter is a real number.

**Fix.** In a Braket result, a call in a definition that has a quotient or a power gets `1.0*angle_0` for each parameter (`qasm/formals.rs`). A definition that its file
has just as earlier releases wrote it stays so. That tells an earlier result from a new one, and a rerun writes it anew.

**Cost.** An input that itself has `t/2` and passes an integer gets the specification's meaning, and not Braket's.

**Not done.** An earlier result still verifies, and `fetch` of an earlier job writes its stored text. Both are right by the specification, and wrong in Braket only if an argument is an integer, which
the reader does not know of a variable. A flat call `g(3)` of a copied gate is written `g(3.0)`, which Braket treats otherwise if the gate has `%` or divides by an integer.

**Tests.** `a_kept_definition_divides_no_integer_that_braket_passes_it`; `test_a_kept_gate_keeps_its_meaning_whatever_it_is_passed` against Braket's simulator, seen to fail.
