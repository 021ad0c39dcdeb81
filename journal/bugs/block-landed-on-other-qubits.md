# A block landed on other qubits

**Found by** a model tester. With a free layout, a circuit that was wider than its map, and a block that named an idle qubit, Aer measured 1010 for 1001. The proof was valid.

**Cause.** The program leaves out the idle qubits that a map has no room for, and takes them out of each `delay`. A kept operation travels as a `delay`, and the pass took the lost operands to be the last. An operation that lost all of them vanished.

**A wrong guess.** The layout seemed to tell which operands are lost: those that start beyond the map. A trial showed otherwise. A swap can become a renaming, so one name is left out before it and another after it.

**Fix.** Each operand that may only wait gets a `delay` of its own just before, which the result lacks if that operand is left out (`python/regraft/_left_out.py`). An operation that vanished comes back before the next on any of its wires. An unknown instruction with no definition now counts as acting on its qubits, and so needs sites. Only circuits that are wider than their map get the extra lines.

**Still open.** The program refuses a condition in which all qubits only wait and are left out, as it did before.

**Tests.** `python/tests/test_left_out.py`. Without the fix 26 of its 30 seeds fail, and both cases by hand.
