"""A pytket pass that renames qubits, and composes that with a `CompilationUnit`'s maps.

pytket shows a custom pass the circuit alone. `CustomPassMap` replaces the maps, and `CustomPass`
leaves them. Only pytket's own passes compose, and they are built before any circuit is known. So
one of them is run on stand-in circuits, chosen to make it do the renaming that is wanted.
`FlattenRelabelRegistersPass` moves a stand-in's qubits, in their order, into one register.
Splitting the qubits over two registers and joining those is one round of a radix sort.

See journal/pytket-maps.md.
"""

import threading
from collections.abc import Callable, Iterator

from pytket.circuit import Circuit
from pytket.passes import (
    BasePass,
    CustomPass,
    FlattenRelabelRegistersPass,
    RepeatUntilSatisfiedPass,
    SequencePass,
)
from pytket.unit_id import Qubit

from regraft._pytket_spares import Names, SpareEntries, stand_in

_REGISTERS = ("node", "ringNode")
# The sort needs the first to come before the second.
_LOW, _HIGH, _JOINED = "regraft_0", "regraft_1", "regraft_joined"
_INDEX_BITS = 20
_STEPS = (*(_LOW, _HIGH, _JOINED) * (1 + _INDEX_BITS), *_REGISTERS)


def can_rename(names: Names) -> bool:
    """Whether a `renaming_pass` can give qubits these new names."""
    registers = {(new.reg_name, len(new.index)) for new in names.values()}
    return _is_identity(names) or any(registers == {(name, 1)} for name in _REGISTERS)


def renaming_pass(transform: Callable[[Circuit], tuple[Circuit, Names]]) -> BasePass:
    """A pass for a `transform` that also says what each qubit is called in its result."""
    state, spares = threading.local(), SpareEntries()

    def start(circuit: Circuit) -> Circuit:
        result, names = transform(circuit)
        names = spares.plan(result, names)
        state.pending = [] if _is_identity(names) else [*_stand_ins(names), result]
        return result

    advance = CustomPass(lambda _: state.pending.pop(0))
    steps = (it for name in _STEPS for it in (advance, FlattenRelabelRegistersPass(name)))
    rename = SequencePass([spares.as_pass(), *steps, advance])
    if_needed = RepeatUntilSatisfiedPass(rename, lambda _: not state.pending)
    return SequencePass([CustomPass(start, label="regraft"), if_needed])


def _stand_ins(names: Names) -> Iterator[Circuit]:
    """The circuits on which the `_STEPS` apply `names`."""
    (register,) = {new.reg_name for new in names.values()}
    indices = [names[old].index[0] for old in sorted(names)]
    # The maps may still hold qubits that the circuit has lost, and those must make way.
    others = {Qubit(register, index) for index in range(max(indices) + 1)} - names.keys()
    indices += sorted(set(range(len(names) + len(others))) - set(indices))

    def joined(low: int) -> Circuit:
        return stand_in(Qubit(_LOW, n) if n < low else Qubit(_HIGH, n - low) for n in indices)

    yield from (stand_in(names), stand_in(others))
    yield joined(len(names))
    for bit in range(_INDEX_BITS):
        if indices == sorted(indices):
            yield from [Circuit()] * 3
            continue
        low, rest = ([n for n, it in enumerate(indices) if it >> bit & 1 == one] for one in (0, 1))
        yield from (stand_in(Qubit(_JOINED, n) for n in half) for half in (low, rest))
        yield joined(len(low))
        indices = [indices[n] for n in low + rest]
    for name in _REGISTERS:
        yield stand_in(Qubit(_JOINED, n) for n in indices if name == register)


def _is_identity(names: Names) -> bool:
    return all(old == new for old, new in names.items())
