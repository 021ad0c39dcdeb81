"""A pytket pass that renames qubits, and composes that with a `CompilationUnit`'s maps.

pytket shows a custom pass the circuit alone. `CustomPassMap` replaces the maps, and `CustomPass`
leaves them. Only pytket's own passes compose, and they are built before any circuit is known. So
one of them is run on stand-in circuits, chosen to make it do the renaming that is wanted.
`FlattenRelabelRegistersPass` moves a stand-in's qubits, in their order, into one register.
Splitting the qubits over two registers and joining those is one round of a radix sort.

See journal/pytket-maps.md.
"""

import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from pytket.circuit import Circuit
from pytket.passes import (
    CustomPass,
    CustomPassMap,
    FlattenRelabelRegistersPass,
    RepeatUntilSatisfiedPass,
    SequencePass,
)
from pytket.predicates import CompilationUnit
from pytket.unit_id import Qubit, UnitID

Names = dict[Qubit, Qubit]

_REGISTERS = ("node", "q", "ringNode")
# The sort needs the first to come before the second.
_LOW, _HIGH, _JOINED = "regraft_0", "regraft_1", "regraft_joined"
_INDEX_BITS = 20
_STEPS = (*(_LOW, _HIGH, _JOINED) * (1 + _INDEX_BITS), *_REGISTERS)


def can_rename(names: Names) -> bool:
    """Whether a `RenamingPass` can give qubits these new names."""
    registers = {(new.reg_name, len(new.index)) for new in names.values()}
    return _is_identity(names) or any(registers == {(name, 1)} for name in _REGISTERS)


class RenamingPass(SequencePass):
    """A pass for a `transform` that also says what each qubit is called in its result."""

    def __init__(self, transform: Callable[[Circuit], tuple[Circuit, Names]]) -> None:
        state = threading.local()

        def start(circuit: Circuit) -> Circuit:
            result, names = transform(circuit)
            state.pending = [] if _is_identity(names) else [*_stand_ins(names), result]
            return result

        advance = CustomPass(lambda _: state.pending.pop(0))
        steps = (it for name in _STEPS for it in (advance, FlattenRelabelRegistersPass(name)))
        rename = SequencePass([*steps, advance])
        if_needed = RepeatUntilSatisfiedPass(rename, lambda _: not state.pending)
        super().__init__([CustomPass(start, label="regraft"), if_needed])

    def apply(self, *args: Any, **kwargs: Any) -> bool:  # noqa: ANN401
        """Also enters spare qubits in a unit's maps. An enclosing pass does not call this."""
        has_changed = super().apply(*args, **kwargs)
        for unit in (*args, *kwargs.values()):
            if isinstance(unit, CompilationUnit):
                _enter_spares(unit)
        return bool(has_changed)


def _enter_spares(unit: CompilationUnit) -> None:
    """Each goes by its own name, as from pytket's router, unless the input had that name."""
    initial, final = unit.initial_map, unit.final_map
    for spare in sorted(set(unit.circuit.qubits).difference(initial.values())):
        name: UnitID = spare
        while name in initial:
            name = Qubit(f"spare_{name.reg_name}", name.index)
        initial[name] = final[name] = spare
    CustomPassMap(lambda circuit: (circuit, (initial, final))).apply(unit)


def _stand_ins(names: Names) -> Iterator[Circuit]:
    """The circuits on which the `_STEPS` apply `names`."""
    (register,) = {new.reg_name for new in names.values()}
    indices = [names[old].index[0] for old in sorted(names)]
    # The maps may still hold qubits that the circuit has lost, and those must make way.
    others = {Qubit(register, index) for index in range(max(indices) + 1)} - names.keys()
    indices += sorted(set(range(len(names) + len(others))) - set(indices))

    def joined(low: int) -> Circuit:
        return _on(Qubit(_LOW, n) if n < low else Qubit(_HIGH, n - low) for n in indices)

    yield from (_on(names), _on(others))
    yield joined(len(names))
    for bit in range(_INDEX_BITS):
        if indices == sorted(indices):
            yield from [Circuit()] * 3
            continue
        low, rest = ([n for n, it in enumerate(indices) if it >> bit & 1 == one] for one in (0, 1))
        yield from (_on(Qubit(_JOINED, n) for n in half) for half in (low, rest))
        yield joined(len(low))
        indices = [indices[n] for n in low + rest]
    for name in _REGISTERS:
        yield _on(Qubit(_JOINED, n) for n in indices if name == register)


def _on(qubits: Iterable[Qubit]) -> Circuit:
    """Each qubit has a gate, since pytket would drop a blank wire."""
    circuit = Circuit()
    for qubit in qubits:
        circuit.add_qubit(qubit)
        circuit.X(qubit)
    return circuit


def _is_identity(names: Names) -> bool:
    return all(old == new for old, new in names.items())
