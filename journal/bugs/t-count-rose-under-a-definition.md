# The T count rose under a library that defines `h` with T gates

Found by the tester of nights (testers are models). An input in the library's own gates had no T gate, and its result had 48.

**Cause.** The search is bound by the rotations of the lowered input, whose `h` count as their definition's T gates. The report counts the input in the
declared gates. The comparison with the baseline let any result with fewer two-qubit gates through.

**Fix.** Where the input is counted in the declared gates, a result with more T gates or other rotations gives way to it, as `more_rotations`.

**Cost.** The two-qubit gain of such a result is lost. Keeping it would take a search in the declared gates, which was not tried.

**Test.** `test_the_t_count_does_not_rise_if_a_library_defines_h_with_t`.
