# The pytket pass erased earlier passes' maps

- **Found by** the testers of the passes and of layouts, both models.
- **How it showed.** After `RoutingPass` and a free layout, `final_map` named the wrong qubits. Bits and spare nodes were in no map, and a later `DefaultMappingPass` aborted Python.
- **Cause.** `CustomPassMap` replaces the maps, and does not show them to the pass.
- **Fix.** pytket's own passes do the renaming: [the options and failed attempts](../pytket-maps.md). Its router enters the spare nodes, inside a `SequencePass` too.
- **Cost.** Without a map, a routed circuit on `gridNode` or on registers of its own keeps its start, after a second search. Each spare node takes about 5 ms.
- **Test.** `python/tests/test_pytket_maps.py`
