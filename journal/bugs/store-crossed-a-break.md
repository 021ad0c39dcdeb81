# A store crossed a break

**Found by** a model tester. In a loop, a `store` after `if (c) break` came back before it, and the circuit measured other bits.

**Cause.** No wire joins a jump to a variable. Qiskit's graph sorts each block by its wires, and the pass took its blocks from the graph. The search of a block could make the same move.

**Fix.** The pass takes blocks from the circuit, and a jump holds every bit and variable of its block. Under a `PassManager` Qiskit has made the graph before any pass runs, so the order is lost there with or without this pass.

**Test.** `test_a_store_stays_on_its_side_of_a_jump`, whose eight cases fail without the fix.
