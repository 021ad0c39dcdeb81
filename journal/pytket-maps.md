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
| Enter spare nodes by making `CustomRoutingPass` bridge a stand-in gate over each | Failed. Its precondition `MaxNQubitsPredicate` became the whole pass's, which then did not compose. |
| Subclass `BasePass`, so that a sequence calls Python with the unit | Failed. pytket gives it no constructor. |

The renaming is skipped when nothing is renamed, so `apply` still returns false for a circuit that it leaves.
Callbacks such as `before_apply` see the stand-ins.

Spare nodes are entered by an overridden `apply`, and so not inside a `SequencePass`. There the input's qubits are mapped rightly,
but a mapping pass that follows may abort. A `CustomPassMap` that composed would replace all of `_pytket_maps.py`.
