# The checker's limits refused the router's own work

**Found by** the testers of layouts and of stress.

**How it showed.** 10,000 `cx` on a line of 1,000 qubits failed with "the proof unpacks past its limit". 2.4 million gates failed with "a rewrite is too large for a proof".

**Cause.** The reader allows two moves for each packed byte, and swaps along a line pack better. The writer did not know that limit. A whole circuit is
one column, and had the 64 MiB of any other.

**Fix.** A layout's columns may grow with its packed size, and the writer pads a block until both limits hold, by the reader's constants. Raising the
limits instead would let a small forged proof take gigabytes.

**Cost.** Up to half a byte for each move or gate past the first million.

**Tests.** `check/tests/long_layouts.rs`.
