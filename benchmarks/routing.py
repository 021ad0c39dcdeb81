"""Optimising before routing, after it, or both. Needs Qiskit.

    python benchmarks/routing.py --regraft target/release/regraft a.qasm:hex:sabre b.qasm:line:basic

Each case is a circuit, a device that is just large enough for it, and one of Qiskit's routers.
Every result is verified.
"""

import argparse
import json
import math
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path

from qiskit import QuantumCircuit, qasm2, transpile
from qiskit.transpiler import CouplingMap


def grid(qubits: int) -> CouplingMap:
    rows = math.isqrt(qubits)
    return CouplingMap.from_grid(rows, math.ceil(qubits / rows))


def heavy_hexagons(qubits: int) -> CouplingMap:
    devices = map(CouplingMap.from_heavy_hex, count(3, 2))
    return next(device for device in devices if device.size() >= qubits)


DEVICES: dict[str, Callable[[int], CouplingMap]] = {
    "line": CouplingMap.from_line,
    "ring": CouplingMap.from_ring,
    "grid": grid,
    "hex": heavy_hexagons,
}


def route(source: Path, target: Path, device: CouplingMap, router: str) -> int:
    """Routes at level 1, which changes no two-qubit block, and returns the number of `cx`."""
    routed = transpile(
        QuantumCircuit.from_qasm_file(str(source)),
        coupling_map=device,
        basis_gates=["cx", "h", "rz", "x"],
        layout_method="trivial" if router == "basic" else None,
        routing_method=router,
        optimization_level=1,
        seed_transpiler=1,
    )
    qasm2.dump(routed, target)
    return int(routed.count_ops().get("cx", 0))


def optimise(program: Path, source: Path, pairs: Path | None, time: str) -> tuple[Path, int]:
    """The verified result of one core, and its number of `cx`."""
    out = Path(tempfile.mkdtemp(dir=source.parent))
    result = out / source.name
    coupling = ["--coupling", str(pairs)] if pairs else []
    search = ["--time", time, "--threads", "1", "--coupling", str(pairs or "all")]
    run = partial(subprocess.run, check=True, capture_output=True)
    run([program, "optimize", source, "--out", out, *search])
    proof = result.with_suffix(".proof")
    verdict = run([program, "verify", source, result, proof, "--json", *coupling])
    return result, json.loads(verdict.stdout)["after"]["two_qubit"]


def measure(args: argparse.Namespace, case: str) -> str:
    """One row of the table."""
    file, shape, router = case.rsplit(":", 2)
    device = DEVICES[shape](QuantumCircuit.from_qasm_file(file).num_qubits)
    with tempfile.TemporaryDirectory() as folder:
        source, plain, early = (Path(folder, f"{name}.qasm") for name in ("in", "plain", "early"))
        source.write_bytes(Path(file).read_bytes())
        pairs = Path(folder, "device.map")
        pairs.write_text("".join(f"{a} {b}\n" for a, b in device.get_edges()))
        free, _ = optimise(args.regraft, source, None, args.time)
        counts = [
            route(source, plain, device, router),
            route(free, early, device, router),
            optimise(args.regraft, plain, pairs, args.time)[1],
            optimise(args.regraft, early, pairs, args.time)[1],
            *(optimise(other, plain, pairs, args.time)[1] for other in args.against),
        ]
    return " | ".join([f"| {Path(file).stem}", f"{shape}, {router}", *map("{:,}".format, counts)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cases", nargs="+", metavar=f"FILE:{'|'.join(DEVICES)}:sabre|basic")
    parser.add_argument("--regraft", type=Path, required=True)
    parser.add_argument(
        "--against", type=Path, action="append", default=[], help="another build, run after routing"
    )
    parser.add_argument("--time", default="20s", help="for each run")
    parser.add_argument("--jobs", type=int, default=1, help="cases at a time")
    args = parser.parse_args()
    names = ["Circuit", "Device", "Neither", "Before", "After", "Both"]
    names += [other.name for other in args.against]
    print("| " + " | ".join(names) + " |\n|---|---|" + "---:|" * (len(names) - 2))
    with ProcessPoolExecutor(args.jobs) as pool:
        for row in pool.map(partial(measure, args), args.cases):
            print(row, "|", flush=True)


if __name__ == "__main__":
    main()
