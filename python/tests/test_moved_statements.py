"""Kept statements under a free layout, read and simulated by Qiskit."""

from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit import Clbit
from qiskit.quantum_info import Operator, Statevector

import regraft

TWO = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
THREE = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'
# It leaves out qubit 0, so no input can stay where it is.
LINE = [(1, 2), (2, 1), (2, 3), (3, 2)]
FILES = {
    "comment marks in annotations": THREE
    + "qubit[3] q; bit[3] c; cx q[0],q[2]; cx q[0],q[1]; box {\n@lab.data a/*.json\nx q[1];\n"
    "@lab.log runs/*/for.txt\nry(0.7) q[2]; } c = measure q;",
    "a register named as a unit": THREE
    + "qubit[2] us; bit[2] c; ry(0.7) us[0]; cx us[0],us[1]; delay[0.5us] us[0]; c = measure us;",
    "a unit in a box": THREE
    + "qubit[2] a; qubit[1] ms; bit[2] c; h a[0]; cx a[0],ms[0]; box [2ms] { cx ms[0],a[1]; }"
    "c = measure a;",
    "registers of one wire": TWO
    + "qreg a[1]; qreg r[2]; creg c[1]; creg d[1]; ry(0.7) a; h r[1]; ccx a[0],r[1],r[0];"
    "measure r[0] -> c[0]; if(c==1) measure a -> d;",
    "whole registers and slices": THREE
    + "qubit[2] a; qubit b; bit m; bit[2] c; h b; ry(0.7) a[0]; cx b,a[0]; swap a[0],b;"
    "m = measure b; if (m) { ry(0.4) a; x a[1:1]; c = measure a; }",
    "a pair beside a third qubit": THREE
    + "qubit[3] q; bit[3] c; h q[0]; ry(0.7) q[1]; cx q[0],q[1]; cx q[1],q[2]; c[1] = measure q[1];"
    "if (c[1]) { cx q[0],q[2]; h q[1]; } c = measure q;",
}

Branch = tuple[frozenset[Clbit], Statevector]


def run(circuit: QuantumCircuit, qubits: list[int], branches: list[Branch]) -> list[Branch]:
    """Each branch has the bits that are set, and a state whose norm gives its probability."""
    for step in circuit.data:
        on, before = [qubits[circuit.find_bit(it).index] for it in step.qubits], branches
        if step.name == "measure":
            zero, one = (Operator(np.diag(it)) for it in ([1, 0], [0, 1]))
            branches = [(bits - {*step.clbits}, state.evolve(zero, on)) for bits, state in before]
            branches += [(bits | {*step.clbits}, state.evolve(one, on)) for bits, state in before]
        elif step.name == "if_else":
            tested = step.operation.condition[0]
            bit = tested if isinstance(tested, Clbit) else tested[0]
            branches = run(step.operation.blocks[0], on, [it for it in before if bit in it[0]])
            branches += [it for it in before if bit not in it[0]]
        elif step.name == "box":
            branches = run(step.operation.blocks[0], on, before)
        elif step.name != "delay":
            branches = [(bits, state.evolve(step.operation, on)) for bits, state in before]
    return branches


def outcomes(file: Path) -> dict[int, float]:
    text = file.read_text()
    circuit = qasm2.loads(text, strict=True) if text.startswith(TWO) else qasm3.loads(text)
    start: Branch = frozenset(), Statevector.from_int(0, 2**circuit.num_qubits)
    total: Counter[int] = Counter()
    for bits, state in run(circuit, [*range(circuit.num_qubits)], [start]):
        total[sum(1 << circuit.find_bit(it).index for it in bits)] += state.probabilities().sum()
    return dict(total)


@pytest.mark.parametrize("name", FILES)
def test_a_placed_file_gives_the_same_bits(tmp_path: Path, name: str) -> None:
    source = tmp_path / "a.qasm"
    source.write_text(FILES[name])
    report = regraft.optimize(source, tmp_path / "out", tries=20_000, coupling=LINE, layout="free")
    (done,) = report.circuits
    assert done.layout is not None
    assert outcomes(done.output) == pytest.approx(outcomes(source))
    regraft.verify(source, done.output, done.proof, coupling=LINE, layout="free")
