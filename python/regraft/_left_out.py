"""Brings back the qubits that the program leaves out of a result that is wider than its map.

Such a qubit only waits. The program takes it out of every `delay`, and drops one that has no other.
The layout does not tell which operands those were, since a swap may have become a renaming. So each
operand that may only wait gets a delay of its own just before, which is missing if it is left out.
"""

import re
from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence

_PROBE = re.compile(r"^delay\[(\d+)ns\].*\n", re.MULTILINE)


class LeftOut:
    """For the kept operations of one circuit, which are known by their numbers."""

    def __init__(self) -> None:
        self._probes: dict[tuple[int, Hashable], int] = {}
        self._found: set[int] = set()
        self._last: dict[Hashable, int] = {}
        self._before: dict[int, list[int]] = defaultdict(list)

    def note(self, number: int, wires: Iterable[Hashable]) -> None:
        """Takes the next operation, and all of its wires."""
        for wire in dict.fromkeys(wires):
            if wire in self._last:
                self._before[number].append(self._last[wire])
            self._last[wire] = number

    def probe(self, number: int, qubit: Hashable, name: str) -> str:
        """The line that will tell whether that operation has lost `qubit`."""
        return f"delay[{self._probes.setdefault((number, qubit), len(self._probes))}ns] {name};\n"

    def without_probes(self, statements: str) -> str:
        """Reads the probes in the `statements` of a result, and gives the rest."""
        self._found = {*map(int, _PROBE.findall(statements))}
        return _PROBE.sub("", statements)

    def lost(self, number: int, qubits: Sequence[Hashable]) -> list[Hashable]:
        """Those of an operation's `qubits` that are left out."""
        probes = ((it, self._probes.get((number, it))) for it in qubits)
        return [it for it, probe in probes if probe is not None and probe not in self._found]

    def due(self, number: int, dropped: set[int]) -> list[int]:
        """Takes from `dropped` those that must come before that operation, in their order."""
        waiting, due = [*self._before[number]], []
        while waiting:
            if (number := waiting.pop()) in dropped:
                dropped.remove(number)
                due.append(number)
                waiting += self._before[number]
        return sorted(due)


def spare_sites(starts: Sequence[int], spare: range) -> list[int]:
    """A `spare` site for each qubit that is left out: that on which it `starts`, if it is one."""
    others = iter(sorted(set(spare).difference(starts)))
    return [it if it in spare else next(others) for it in starts]
