# pytket's qubits moved with no record, or stayed off the map

**Found by** a model tester. With a free layout and no map, `regraft.pytket.optimize` returned another state. With a map, a circuit on `ringNode` 0, 2 and 4 came back there, though the map does not join those.

**Cause.** `optimize` lacked the guard of `RegraftPass`, and that guard let a plain circuit on `q` move too. Only the register `node` was renamed to its sites if nothing else had moved.

**Fix.** One function serves both. Without a map, qubits start elsewhere only if they are nodes and a `CompilationUnit` can record it. With a map, every circuit comes back on the nodes of its sites, which are a `RingArch`'s if the input's were.

**Cost.** A circuit on `q` that would have moved is searched again with its layout kept.

**Tests.** `python/tests/test_pytket_starts.py`. Both fail without the fix.
