# Composing with pytket's maps

A free layout renames qubits, and a `CompilationUnit`'s maps must follow. [They did not](bugs/pytket-maps-were-replaced.md).
pytket 2.8 to 2.18 give a custom pass the circuit alone: `CustomPassMap` replaces the maps, and `CustomPass` leaves them.

| Option | Outcome |
|---|---|
| Override `apply`, and read the unit's maps there | Exact, but a `SequencePass` calls its parts in C++ and skips the override. That is the usual way to use a pass. |
| Never rename inside a sequence | Right maps, but no placing, which is documented. |
| `RenameQubitsPass` | Composes, but its names are fixed before any circuit is known. |
| Relabel through `RoutingMethodCircuit` | Not tried. Its source updates both maps from one lookup, which looks wrong after a route. |
| Steer `FlattenRelabelRegistersPass` with stand-in circuits | Chosen. It composes, and names a stand-in's qubits in their order, so rounds of a radix sort give any renaming into a register that is known beforehand. |
| Enter spare nodes by making `CustomRoutingPass` bridge a stand-in gate over each | Chosen, at the second attempt: see below. |
| Enter spare nodes in an overridden `apply` | Worked only outside a `SequencePass`, and was removed. |
| Subclass `BasePass`, so that a sequence calls Python with the unit | Failed. pytket gives it no constructor. |

The renaming is skipped when nothing is renamed, so `apply` still returns false for a circuit that it leaves.
Callbacks such as `before_apply` see the stand-ins.

## Spare nodes

Only the router was seen to add to the maps. Each obstacle to steering it:

| Obstacle | Way round |
|---|---|
| Its preconditions became the whole pass's, which then did not compose. | It follows passes that promise them, in a loop that never runs. A part of `AASRouting` promises `MaxNQubitsPredicate`. |
| A first try bridged all spares in one run, between made-up qubits. The router refuses a qubit that the maps lack. | Two of the circuit's own qubits are the ends, with one run for each spare. |
| An earlier `CustomPass` may have left those two out of the maps, and the refusal cannot be caught inside a sequence. | `RenameQubitsPass` on an empty circuit reports a change only if the maps have the qubit, and `RepeatPass` shows that report. If they lack it, no spare is entered: those maps were incomplete already. |
| A circuit of one qubit has no two ends. | Its spares are all idle, and are dropped. |
| Collecting spares in one register is quadratic: over 35 s for 996. | Batches of 32. |

Four qubits on a line, with 100 tries, one run each on a busy machine:

| Nodes | With the overridden `apply` | With the router |
|---|---|---|
| 156 | 0.3 s | 0.9 s |
| 1,000 | 0.6 s | 6 s |

A `CustomPassMap` that composed would replace all of `_pytket_maps.py` and `_pytket_spares.py`.
