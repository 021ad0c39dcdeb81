"""The option `zero`: the qubits that are taken to start in 0."""

import operator
import re
from collections.abc import Iterable, Mapping, Sequence
from itertools import groupby

from regraft._program import RegraftError

Zero = str | int | Iterable[int | str] | None

_RANGE = re.compile(r"([0-9]+)(?:\s*-\s*([0-9]+))?")


def zero_list(zero: Zero) -> str | None:
    """The value for `--zero`. There is none if `zero` lists nothing."""
    if zero is None:
        return None
    items = [*zero] if isinstance(zero, Iterable) and not isinstance(zero, str) else [zero]
    if any(isinstance(item, bool) for item in items):
        raise TypeError("zero takes qubits' numbers, registers' names, 'all' and 'resets'")
    numbers = [operator.index(item) for item in items if not isinstance(item, str)]
    if any(number < 0 for number in numbers):
        raise RegraftError(f"zero names qubit {min(numbers)}, and qubits are numbered from 0")
    return ",".join([*_ranges(numbers), *(it for it in items if isinstance(it, str))]) or None


def zero_on_wires(
    zero: Zero,
    wires: Sequence[int],
    registers: Mapping[str, Sequence[int]],
    *,
    takes_numbers: bool = True,
) -> str | None:
    """The same for what a pass sends, which has the circuit's qubits on these `wires`, and each of
    its `registers` on those."""
    if (text := zero_list(zero)) is None:
        return None
    known: list[int | str] = []
    for item in map(str.strip, text.split(",")):
        if item in ("all", "resets") and item in registers:
            raise RegraftError(f"zero names {item!r}, which is also a register of the circuit")
        if item == "resets":
            known.append(item)
        elif item == "all" or item in registers:
            known += registers.get(item, wires)
        elif not (found := _RANGE.fullmatch(item)):
            raise RegraftError(f"zero names {item!r}, and the circuit has no such register")
        elif not takes_numbers:
            raise RegraftError(
                "an earlier pass has moved the qubits, so zero must name their registers"
            )
        elif int(found[1]) <= (last := int(found[2] or found[1])) < len(wires):
            known += wires[int(found[1]) : last + 1]
        else:
            raise RegraftError(
                f"zero names {item}, and the circuit has {len(wires)} qubits, numbered from 0"
            )
    return zero_list(known)


def _ranges(numbers: Iterable[int]) -> Iterable[str]:
    """A long list would not fit on a command line."""
    for _, run in groupby(enumerate(sorted(set(numbers))), lambda it: it[1] - it[0]):
        first, *rest = (number for _, number in run)
        yield f"{first}-{rest[-1]}" if rest else str(first)
