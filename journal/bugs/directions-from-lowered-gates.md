# Directions were taken from the lowered gates

**Symptom.** `cx q[0],q[1]; swap q[0],q[1];` came back with a `cx q[1],q[0]`. So did a file whose own `cx` is a reversed `CX`, even with the map `0 1`, and `verify --coupling` accepted it.

**Cause.** A pair's direction was read off the lowered input. Lowering spells a swap in both directions, gives a `cz` a direction that it does not have,
and takes an own gate for the standard one that it equals. A kept statement also lost that own definition.

**Fix.** Lowering cannot change, since every proof names its lowered input. So the file is expanded once more into an outline (`qasm/src/outline.rs`), in
which own gates are opened and built-in ones are marked as directed, symmetric or swaps. One function, `Library::direct`, ranks the map and those marks, for `optimize`,
`fetch` and `verify`. It replaces two other second readings. A job stores its pairs with those directions. An own gate that avoids a direction is kept as `cx_custom`,
but is compared as the standard gate, so earlier results still verify without the map.
`verify --coupling input` holds a proof of version 4 to the input's directions, and an earlier one only to its pairs.

**Wrong guesses.** The first fix turned symmetric gates only if the library could turn every kind. `rz-sx-x-ecr` turns a `cx` before it spells it, and so was left out.
It also missed `if (m) inv @ cx`, whose name is made with its modifier. A table of 59 dialects, spellings and kept statements, run through 0.2.0 and this build, found that.

**Cost.** One more pass over a file that keeps to some pairs: at most 0.5 s for 2 million gates, in a test build on a busy core. It could be skipped for a file with only standard `cx` or `ecr`.
A turned gate has up to four more one-qubit gates. An input with a swap on a one-way pair
now fails without a map too, if its library has no rule that turns a gate.

Pairs that have only swaps, and jobs that 0.2.0 stored, were [mended later](swaps-made-pairs-two-way.md).

**Tests.** `regraft/tests/local/directions/written.rs`.
