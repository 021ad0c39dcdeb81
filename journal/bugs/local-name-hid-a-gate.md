# A loop's variable hid a gate of its optimised body

**Seen.** A tester optimised `for int x in [0:1] { cz ...; y ...; }`. The result verified, but Qiskit refused it: its body called `x`, which is there the variable. `def f(qubit x, qubit h)` did the same. No release had it.

**Cause.** Bodies were given up only if a local name hid a register, a parameter or a function. regraft's own reader tells gates from variables by their place, so reading the result back showed nothing.

**Fix.** A file also has no bodies if such a name is that of a gate of its library, of any built-in one, or of a kept call. Refusing the name of every standard gate would be simpler, but would cost each file with a `float t` or a `qubit s` all its bodies.
