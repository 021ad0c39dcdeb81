"""The pass at any place among Qiskit's layout passes."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, QuantumRegister
from qiskit.quantum_info import Operator
from qiskit.transpiler import CouplingMap, Layout, PassManager
from qiskit.transpiler.passes import (
    ApplyLayout,
    EnlargeWithAncilla,
    FullAncillaAllocation,
    SetLayout,
)

from regraft import RegraftError
from regraft.qiskit import RegraftPass


@pytest.mark.parametrize("place", range(5))
@pytest.mark.parametrize("sites", [[1, 2, 0], [3, 0, 1]])
def test_zero_names_the_same_qubits_before_and_after_a_layout(sites: list[int], place: int) -> None:
    data, anc = QuantumRegister(2, "data"), QuantumRegister(1, "anc")
    circuit = QuantumCircuit(data, anc)
    circuit.cx(anc[0], data[0])
    circuit.ccx(data[0], data[1], anc[0])
    circuit.cx(data[0], data[1])
    device = CouplingMap.from_full(max(sites) + 1)
    passes = [SetLayout(Layout(dict(zip(circuit.qubits, sites, strict=True))))]
    passes[0].layout.add_register(data)
    passes[0].layout.add_register(anc)
    passes += [FullAncillaAllocation(device), EnlargeWithAncilla(), ApplyLayout()]
    passes.insert(place, run := RegraftPass(zero="anc", coupling="all", tries=5000, threads=1))
    result = PassManager(passes).run(circuit)
    assert np.allclose(Operator.from_circuit(result).data[:8, :4], Operator(circuit).data[:, :4])
    report = run.property_set["regraft"]
    assert report.after.two_qubit < report.before.two_qubit


@pytest.mark.parametrize("name", ["data", "q"])
def test_a_free_layout_is_refused_while_another_is_pending(name: str) -> None:
    (circuit := QuantumCircuit(QuantumRegister(2, name))).cx(0, 1)
    passes = [SetLayout([1, 0]), RegraftPass(layout="free", tries=100), ApplyLayout()]
    with pytest.raises(RegraftError, match="not applied"):
        PassManager(passes).run(circuit)


@pytest.mark.parametrize("sites", [[0, 1, 2], [1, 2, 0]])
def test_a_free_layout_follows_one_that_is_applied_to_the_register_q(sites: list[int]) -> None:
    circuit = QuantumCircuit(3)
    circuit.ry(0.3, 0)
    circuit.swap(0, 1)
    circuit.cx(1, 2)
    passes = [SetLayout(sites), ApplyLayout(), RegraftPass(layout="free", tries=1000, threads=1)]
    result = PassManager(passes).run(circuit)
    assert Operator.from_circuit(result).equiv(Operator(circuit))
    assert result.num_nonlocal_gates() == 1
