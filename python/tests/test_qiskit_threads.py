"""One pass that several threads use at once."""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier
from typing import Any

import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Operator
from qiskit.transpiler import CouplingMap, PassManager

from regraft._exchange import Exchange
from regraft.qiskit import RegraftPass


@pytest.mark.parametrize("has_manager", [False, True])
def test_each_thread_gets_its_own_layout(
    monkeypatch: pytest.MonkeyPatch, has_manager: bool
) -> None:
    circuits = [random_circuit(5, 6, max_operands=2, seed=seed) for seed in range(3)]
    shared = RegraftPass(tries=1000, layout="free", coupling=CouplingMap.from_line(5).get_edges())
    all_begun, run = Barrier(len(circuits), timeout=120), Exchange.run

    def run_once_all_have_begun(*arguments: Any, **options: Any) -> object:  # noqa: ANN401
        all_begun.wait()
        return run(*arguments, **options)

    def optimize(circuit: QuantumCircuit) -> QuantumCircuit:
        return PassManager([shared]).run(circuit) if has_manager else shared(circuit)

    monkeypatch.setattr(Exchange, "run", run_once_all_have_begun)
    with ThreadPoolExecutor(len(circuits)) as pool:
        results = list(pool.map(optimize, circuits))
    for circuit, result in zip(circuits, results, strict=True):
        assert Operator.from_circuit(result).equiv(circuit)
