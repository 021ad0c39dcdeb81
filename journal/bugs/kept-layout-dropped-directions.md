# A free layout dropped the map's directions, and `verify` agreed

**Found by** a tester of layouts and the checker.

**How it showed.** A Fourier transform for a line, on a one-way line, came back with 52 of 103 `ecr` against the map. `verify --coupling` also took
an output whose own `cx` runs the pair backwards.

**Cause.** An input with a gate against the map is taken to show that the map has no directions. That is right for a routed circuit, but with a free
layout the input has never run. If no placement was as cheap, it kept its layout and its own directions, so the budget decided whether the result ran.
`verify` looked only at the lowered output.

**Fix.** With a free layout such an input keeps to the map's directions where it lies, and a kept statement against them calls for a layout. `verify --layout free`
holds every result to the map, with or without a layout in its proof, and opens the output's own gates. The checks are in `check/src/proof/sites.rs`. The writer
of results, the placer and `fetch` call the same ones.

**Cost.** Up to four one-qubit gates for each turned gate. Such an input fails if its library cannot turn a gate, as a placed one does. `verify` reads the output once more on one-way pairs.

**Left.** `verify` does not open own gates under a library with a symmetric two-qubit gate, whose usual definition has directions that the device's gate has not.
With no map, nothing says which way a pair with only swaps goes. Any one direction would be a guess.

**Tests.** The first four of `regraft/tests/local/layouts/devices.rs`.
