# A parameter with a gate's name cost the result

**Found by** a tester of the fix for [reordered definitions](definitions-reordered.md).

**How it showed.** A file had `gate mix(bar) a { pow(bar) @ x a; }`, and kept its gate `bar` under two modifiers. `optimize` said that the result would not verify.

**Cause.** The comparison of definitions in two orders took every word of one for a gate's name, its own parameters and qubits too.

**Fix.** Only a name that begins a statement or follows a modifier is a call, as for the reader. The [marks of a misreading](old-job-misread.md) had the same
mistake, and took a register `q_custom` for a gate. It costs nothing.

Of 1,500 random files whose parameters, qubits and local variables were given the names of gates and globals, three failed before and none does now.

**Tests.** `a_parameter_may_have_the_name_of_a_gate`, seen to fail, and `order_counts_where_it_changes_a_meaning`.
