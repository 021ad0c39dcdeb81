"""Times what each pass adds to the run of the program, on a generated circuit."""

import argparse
import math
import subprocess
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory
from time import perf_counter
from unittest.mock import patch

import numpy as np
from pytket.circuit import Circuit, OpType
from qiskit import QuantumCircuit, qasm2
from qiskit.converters import circuit_to_dag
from qiskit.transpiler import PassManager

from regraft import Report
from regraft._api import Options, optimize_listed
from regraft._program import program
from regraft.pytket import RegraftPass as PytketPass
from regraft.qiskit import RegraftPass as QiskitPass

TYPES = {"h": OpType.H, "x": OpType.X, "rz": OpType.Rz, "cx": OpType.CX}


def generated(gates: int) -> QuantumCircuit:
    with TemporaryDirectory() as folder:
        path = Path(folder, "circuit.qasm")
        subprocess.run([program(), "generate", f"--gates={gates}", "--out", path], check=True)
        return qasm2.load(path)


def with_distinct_angles(circuit: QuantumCircuit) -> QuantumCircuit:
    result, rng = circuit.copy_empty_like(), np.random.default_rng(0)
    for gate in circuit.data:
        if gate.name == "rz":
            result.rz(rng.uniform(-3, 3), *gate.qubits)
        else:
            result.append(gate)
    return result


def to_pytket(circuit: QuantumCircuit) -> Circuit:
    result = Circuit(circuit.num_qubits)
    for gate in circuit.data:
        qubits = [circuit.find_bit(qubit).index for qubit in gate.qubits]
        result.add_gate(TYPES[gate.name], [angle / math.pi for angle in gate.params], qubits)
    return result


def measure(name: str, run_pass: Callable[[], object]) -> None:
    marks = [perf_counter()]

    def timed(
        source: Path, out: Path, options: Options, job_list: Path | None, **rest: bool
    ) -> Report:
        marks.append(perf_counter())
        report = optimize_listed(source, out, options, job_list, **rest)
        marks.append(perf_counter())
        return report

    with patch("regraft._exchange.optimize_listed", timed):
        result = run_pass()
    start, sent, returned, end = *marks, perf_counter()
    del result
    out, back = sent - start, end - returned
    print(f"{name}: whole {end - start:.2f} s, out {out:.2f} s, back {back:.2f} s", end=", ")
    print(f"added {out + back:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gates", type=int, default=500_000)
    parser.add_argument("--time", type=float, default=10)
    parser.add_argument("--threads", type=int)
    parser.add_argument("--distinct-angles", action="store_true", help="make every angle random")
    parser.add_argument("--only", choices=["qiskit", "pytket"])
    args = parser.parse_args()
    circuit = generated(args.gates)
    if args.distinct_angles:
        circuit = with_distinct_angles(circuit)
    options: Options = {"time": args.time, "threads": args.threads}
    if args.only != "pytket":
        dag = circuit_to_dag(circuit)
        measure("qiskit pass", lambda: QiskitPass(**options).run(dag))
        measure("qiskit pass manager", lambda: PassManager([QiskitPass(**options)]).run(circuit))
    if args.only != "qiskit":
        tket = to_pytket(circuit)
        measure("pytket pass", lambda: PytketPass(**options).apply(tket))


if __name__ == "__main__":
    main()
