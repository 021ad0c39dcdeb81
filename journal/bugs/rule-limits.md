# Rule files at the documented limits were refused

**Found by** a tester of the rule tools.

**How it showed.** A true `define` with a constant finer than π/64 was refused at "line 1". `-127*a-a` loaded, but was written back as `-128*a`, which did not.
A true rule whose phase has a multiple over 127 was refused for too many terms.

**Cause.** Definitions went through the test for a circuit file's own gates, which keeps to a coarse grid on purpose. The parser took a term's sign
after its range. A phase had the type of a gate's angle, though it sums many.

**Fix.** A library's definitions are compared with no grid. The parser reads all that the writer writes. Phases have a wider type. A rule that is too
intricate one way is tried the other way, so that reading it backwards cannot panic.

**Cost.** Eight bytes for each rule.

**Test.** `rules_and_definitions_at_the_limits_load_and_read_back`, in `crates/rules/tests/format.rs`.
