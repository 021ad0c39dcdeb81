# `verify` accepted two inputs in another order

**Found by** a tester of the fix for [reordered definitions](definitions-reordered.md).

**How it showed.** Two `input` declarations could be swapped in a result if their annotations began with `@gate`.

**Cause.** A declaration was told by its first word, after the `@` had been dropped.

**Fix.** A gate's text begins with `gate ` or `opaque `. It costs nothing.

**Test.** `order_counts_where_it_changes_a_meaning`, seen to fail.
