# A Braket file with its own `i` or `v` was refused

**Found by** a tester of the fix for [integer arguments](own-standard-gate-got-a-float.md).

**How it showed.** "`i` is also a gate that the result needs", for a valid file that only calls its `i`, if that rounds an integer.

**Cause.** Such a call is a fence, so the definition is kept. A kept gate with Braket's name for a library gate was refused, where one with a standard name is renamed.

**Fix.** It is renamed too, as in `i_custom`, whatever keeps it. An own `cnot` keeps its name, since the library's has a second spelling.

**Cost.** A file with such a gate and no include is read twice if it turns out not to be Braket's.

**Test.** `an_own_gate_with_brakets_name_for_a_library_gate_is_renamed`.
