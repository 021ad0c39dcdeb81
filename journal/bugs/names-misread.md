# A subroutine was taken for a gate, and a variable for a constant

**Found by** a tester of the reader, and one of the clients.

**How it showed.** Gates cancelled across a call of `def r(...)` or `def ms(...)`. `float tau = 0.5; rx(tau) q;` came back with no gate, and a
`def ln` became the logarithm. Each result was unequal, and `verify` accepted it, since it reads the input in the same way.

**Cause.** Gates, constants, variables, registers and built-in functions had five tables, which each caller asked in its own order. None had scopes.

**Fix.** `namespace.rs` takes every declaration, with block scopes, and is asked before a name is taken for a gate or for something built in.
A global name declared twice, or named like a built-in constant, is refused. So are three cases that Braket's simulator resolves in its own
way: a gate's parameter `tau`, a name in an `if` or `box` that hides a constant, and a built-in gate defined anew after its use.

**Cost.** `input float tau` and `const float tau` were read as the file's own and are refused, as are their old proofs.

**What failed.** Exact scopes for a fence's wires would change the root of valid old proofs, so a fence still holds a register that a local name hides.
Refusing a value with the name of an included gate (`input float t`), as the specification does, would break working files for no gain:
no reader takes it differently.

**Tests.** `crates/qasm/tests/names.rs`; `python/tests/test_names.py` against Braket's simulator;
`released_proofs_of_unequal_circuits_are_refused` and `released_proofs_of_equal_circuits_verify`, on files that e74ece1 wrote.
