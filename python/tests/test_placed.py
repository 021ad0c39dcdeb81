"""Placed results under a user's library and on a small map, judged by Qiskit's matrices."""

from pathlib import Path

import numpy as np
from qiskit import QuantumCircuit, qasm2
from qiskit.circuit.library import PermutationGate
from qiskit.quantum_info import Operator

import regraft
from regraft.qiskit import RegraftPass

LINE = [(0, 1), (1, 0), (1, 2), (2, 1)]
DEFINING_CX = """regraft-rules 1
gate rz cost 0
gate rx cost 0
gate rzz cost 1
define h = rz(pi/2) 0; rx(pi/2) 0; rz(pi/2) 0
define cx = rz(pi/2) 1; rx(pi/2) 1; rzz(pi/2) 0 1; rz(-pi/2) 0; rz(pi/2) 1; rx(pi/2) 1; rz(pi/2) 1
rz(a) 0; rz(b) 0 -> rz(a+b) 0
"""


def test_swaps_of_a_defined_cx_count_in_the_global_phase(tmp_path: Path) -> None:
    circuit, source, rules = QuantumCircuit(3), tmp_path / "a.qasm", tmp_path / "my.rules"
    for pair in (0, 1), (1, 2), (0, 2):
        circuit.rzz(0.3, *pair)
        circuit.rx(0.4, pair)
    qasm2.dump(circuit, source)
    rules.write_text(DEFINING_CX)
    terms: regraft.Options = {"rules": rules, "coupling": LINE, "layout": "free", "tries": 5_000}
    (done,) = regraft.optimize(source, tmp_path / "out", **terms).circuits
    verdict = regraft.verify(source, done.output, done.proof, rules=rules, layout="free")
    assert verdict.layout is not None
    turn = qasm2.loads(f"qreg q[1]; U(0,0,{verdict.global_phase}) q[0];")
    whole = QuantumCircuit(3, global_phase=turn.data[0].params[2])
    whole.append(PermutationGate(np.argsort(verdict.layout.initial)), range(3))
    legacy = qasm2.LEGACY_CUSTOM_INSTRUCTIONS
    whole.compose(qasm2.load(done.output, custom_instructions=legacy), inplace=True)
    whole.append(PermutationGate(verdict.layout.final), range(3))
    assert Operator(whole) == Operator(circuit)


def test_a_barrier_may_span_more_idle_qubits_than_the_map_has() -> None:
    circuit = QuantumCircuit(5)
    circuit.h(4)
    circuit.barrier()
    circuit.cx(4, 3)
    result = RegraftPass(tries=5_000, coupling=LINE, layout="free")(circuit)
    assert result.count_ops()["barrier"] == 1
    assert Operator.from_circuit(result) == Operator(circuit)
