# A block's alias did not hide a register

**Found by** a tester of the clients.

**How it showed.** With `bit[2] c;`, the valid `for int i in [0:1] { let c = q[i]; h c; }` was refused with "expected a qubit".

**Cause.** The check of a copied call looked its operands up among the global registers alone.

**Fix.** A call with a local name that hides a register is not checked against that register. Its wires were already right. It costs nothing.

**Test.** `a_blocks_alias_hides_a_register`.
