"""A mistake in the translation for Cirq or pytket is an error, and never a result."""

from collections.abc import Callable, Iterator
from typing import Any

import cirq
import pytest
from pytket import Circuit
from pytket.unit_id import Node

import regraft.cirq
import regraft.pytket
from regraft import RegraftError
from regraft._exchange import Exchange


def in_cirq() -> None:
    a, b = cirq.LineQubit.range(2)
    reads = [cirq.measure(a, key="m"), cirq.measure(b, key="m")]
    circuit = cirq.Circuit(cirq.CX(a, b), cirq.CX(a, b), reads, cirq.reset(b))
    regraft.cirq.optimize(circuit, tries=1000, threads=1)


def in_pytket() -> None:
    circuit = Circuit(2, 1).CX(0, 1).CX(0, 1).Measure(0, 0).Measure(1, 0).Reset(1)
    regraft.pytket.RegraftPass(tries=1000, threads=1).apply(circuit)


@pytest.mark.parametrize("run", [in_cirq, in_pytket])
@pytest.mark.parametrize("order", [(1, 0, 2), (0, 2, 1), (0, 1), (0, 1, 2, 2)])
def test_operations_that_are_lost_or_out_of_order_are_an_error(
    run: Callable[[], None], order: tuple[int, ...], monkeypatch: pytest.MonkeyPatch
) -> None:
    run()
    read = Exchange._read

    def spoilt(*given: Any) -> Iterator[object]:  # noqa: ANN401
        return map([*read(*given)].__getitem__, order)

    monkeypatch.setattr(Exchange, "_read", spoilt)
    with pytest.raises(RegraftError, match="the pass has a bug"):
        run()


def test_nodes_that_are_off_the_map_are_an_error(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(regraft.pytket, "_nodes", lambda _, n: [Node(2 * it) for it in range(n)])
    with pytest.raises(RegraftError, match="off the pairs"):
        regraft.pytket.optimize(Circuit(2).CX(0, 1), coupling=[(0, 1)], layout="free", tries=100)
