# A gate under two modifiers got no result

**Found by** a tester of the files.

**How it showed.** A file kept `pow(0.5) @ bar` and `inv @ bar` on different qubits, and a call of `mix`. `optimize` said that its result would not
verify, and `verify` refused the right result of release 0.1.0.

**Cause.** Definitions are sorted by the first modified form of each gate, which depends on the order of independent fences. Frames were compared
with their definitions in order.

**Fix.** Two frames may define their gates in different orders, if each declaration follows the same gates among those that it names (`qasm/alike.rs`).
Parameters and constants keep their order, and so does a list that defines one name twice.

**Cost.** None when the orders agree.

**Not taken.** Sorting by the name without modifiers: a frame that 0.1.0 stored would no longer match its own result.

**Tests.** `the_order_of_independent_fences_does_not_change_the_frame`, `order_counts_where_it_changes_a_meaning`.
