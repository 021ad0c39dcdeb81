"""What is left of routed circuits, for so much time a gate. Needs Qiskit.

    python -m benchmarks.routed --regraft target/release/regraft --work work a.qasm:hex:sabre:3000

Each case is a circuit, a device that is just large enough for it, one of Qiskit's routers, and how
many of the circuit's first gates to take. The routed files are kept in the work folder, so that
another build gets the same. Each run has one core, and is verified with its map.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import geometric_mean

from qiskit import QuantumCircuit, qasm2, transpile

from benchmarks.routing import DEVICES, route


def prepare(work: Path, case: str) -> Path:
    """The routed file. Its map lies beside it."""
    target = work / (Path(case).name.replace(".qasm", "").replace(":", "_") + ".qasm")
    if not target.exists():
        file, shape, router, gates = case.rsplit(":", 3)
        source = QuantumCircuit.from_qasm_file(file)
        source = transpile(source, basis_gates=["h", "x", "rz", "cx"], optimization_level=0)
        del source.data[int(gates) :]
        device = DEVICES[shape](source.num_qubits)
        work.mkdir(parents=True, exist_ok=True)
        target.with_suffix(".map").write_text("".join(f"{a} {b}\n" for a, b in device.get_edges()))
        qasm2.dump(source, target.with_suffix(".source"))
        route(target.with_suffix(".source"), target, device, router)
    return target


def measure(args: argparse.Namespace, source: Path) -> tuple[int, int, int]:
    """The two-qubit gates that are left, their depth, and the proof's kilobytes."""
    time = f"{round(args.ms_a_gate * source.read_text().count(';'))}ms"
    flags = ["--coupling", source.with_suffix(".map"), "--threads", "1"]
    run = partial(subprocess.run, check=True, stdout=subprocess.PIPE)
    with tempfile.TemporaryDirectory(dir=source.parent) as out:
        limits = ["--time", time, "--seed", str(args.seed)]
        report = run([args.regraft, "optimize", source, "--out", out, "--json", *limits, *flags])
        result = Path(out, source.name)
        run([args.regraft, "verify", source, result, result.with_suffix(".proof"), *flags])
        depth = QuantumCircuit.from_qasm_file(result).depth(lambda it: len(it.qubits) == 2)
    totals = json.loads(report.stdout)["totals"]
    return totals["two_qubit_after"], depth, totals["proof_bytes"] // 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="FILE:DEVICE:ROUTER:GATES")
    parser.add_argument("--regraft", type=Path, required=True)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--ms-a-gate", type=float, default=15)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1)
    args = parser.parse_args()
    files = [prepare(args.work, case) for case in args.cases]
    with ThreadPoolExecutor(args.jobs) as pool:
        rows = list(pool.map(partial(measure, args), files))
    print("| Case | Two-qubit gates | Their depth | Proof, kB |")
    for file, row in zip(files, rows, strict=True):
        print(f"| {file.stem} |", " | ".join(map(str, row)), "|")
    print("| All |", " | ".join(str(sum(column)) for column in zip(*rows, strict=True)), "|")
    print(f"| Geometric mean | {geometric_mean(row[0] for row in rows):.1f} | | |")


if __name__ == "__main__":
    main()
