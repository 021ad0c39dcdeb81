"""What the passes check of any result, since the proof covers only the files in between."""

from collections import defaultdict
from collections.abc import Collection, Container, Hashable, Iterable

from regraft._program import RegraftError

Kept = tuple[object, Collection[Hashable]]
"""An operation that is no gate, and its wires."""


def require(holds: object, what: str) -> None:
    if not holds:
        raise RegraftError(f"the pass has a bug, and gives no result: {what}")


def check_order(given: Iterable[Kept], result: Iterable[Kept]) -> None:
    """Fails unless each wire has equal operations in both, in the same order."""

    def by_wire(operations: Iterable[Kept]) -> dict[Hashable, list[object]]:
        found = defaultdict(list)
        for operation, wires in operations:
            for wire in wires:
                found[wire].append(operation)
        return found

    old, new = by_wire(given), by_wire(result)
    for wire in {*old, *new}:
        require(old[wire] == new[wire], f"what is no gate on {wire} has moved, or has changed")


def check_pairs(
    gates: Iterable[Collection[Hashable]], pairs: Container[frozenset[Hashable]]
) -> None:
    """Fails unless each of these qubits of `gates` that are two is one of the `pairs`."""
    for on in gates:
        if len(on) == 2 and frozenset(on) not in pairs:
            require(False, f"a gate on {on} is off the pairs")
