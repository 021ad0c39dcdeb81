"""A free layout against Qiskit and pytket, in a device's own two-qubit gates. Needs both.

    python -m benchmarks.layouts --regraft target/release/regraft --work work a.qasm:hex:cz:3

Each case is a circuit, a device that is just large enough for it, its gate, and the level at which
Qiskit compiles the file that regraft also gets. The rivals have free layouts, and start from both
files. Each run of regraft has one core, 15 ms for each gate of the source and 10 s at least, and
is verified. The rivals' counts are kept in the work folder.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import geometric_mean

from pytket import OpType, passes
from pytket.architecture import Architecture
from pytket.placement import GraphPlacement
from pytket.qasm.qasm import circuit_from_qasm
from qiskit import QuantumCircuit, qasm2, transpile
from qiskit.transpiler import CouplingMap

from benchmarks.routing import DEVICES

SEEDS = 5
LIBRARIES = {"cx": "h-x-rz-cx", "cz": "rz-sx-x-cz", "ecr": "rz-sx-x-ecr"}
RUNS = {"kept": ("compiled", "keep"), "free": ("compiled", "free"), "unrouted": ("source", "free")}


def by_pytket(file: Path, device: CouplingMap) -> int:
    """Its usual passes for IBM's devices. Each `cx` is one `cz` or `ecr`."""
    circuit, chip = circuit_from_qasm(file), Architecture(list(device.get_edges()))
    for step in (
        passes.DecomposeBoxes(),
        passes.FullPeepholeOptimise(),
        passes.PlacementPass(GraphPlacement(chip, timeout=2000)),
        passes.RoutingPass(chip),
        passes.AutoRebase({OpType.CX, OpType.TK1}),
        passes.KAKDecomposition(allow_swaps=False),
        passes.CliffordSimp(allow_swaps=False),
        passes.SynthesiseTket(),
    ):
        step.apply(circuit)
    return circuit.n_2qb_gates()


def prepare(folder: Path, case: str) -> dict[str, int]:
    """Writes the two files and the map, and returns the source's gates and the rivals' counts."""
    file, shape, gate, level = case.rsplit(":", 3)
    source = QuantumCircuit.from_qasm_file(file)
    device = DEVICES[shape](source.num_qubits)
    build = partial(transpile, coupling_map=device, basis_gates=["rz", "sx", "x", gate])
    compiled = build(source, optimization_level=int(level), seed_transpiler=SEEDS)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "device.map").write_text("".join(f"{a} {b}\n" for a, b in device.get_edges()))
    files = [folder / "source.qasm", folder / "compiled.qasm"]
    files[0].write_bytes(Path(file).read_bytes())
    qasm2.dump(compiled, files[1])
    counts = (
        build(circuit, optimization_level=3, seed_transpiler=seed).count_ops().get(gate, 0)
        for circuit in (source, compiled)
        for seed in range(SEEDS)
    )
    pytket = min(by_pytket(file, device) for file in files)
    return {"gates": source.size(), "qiskit": min(counts), "pytket": pytket}


def optimise(program: Path, source: Path, seconds: float, flags: list[str]) -> int:
    flags = [*flags, "--coupling", str(source.with_name("device.map")), "--threads", "1"]
    run = partial(subprocess.run, check=True, stdout=subprocess.PIPE)
    with tempfile.TemporaryDirectory(dir=source.parent) as out:
        run([program, "optimize", source, "--out", out, "--time", f"{seconds:.0f}s", *flags])
        result = Path(out, source.name)
        proof = result.with_suffix(".proof")
        verdict = run([program, "verify", source, result, proof, "--json", *flags])
    return int(json.loads(verdict.stdout)["after"]["two_qubit"])


def measure(args: argparse.Namespace, case: str) -> list[int]:
    """The counts of Qiskit, of pytket and of each run."""
    folder = args.work / Path(case).name.replace(":", "_")
    known = folder / "rivals.json"
    if not known.exists():
        known.write_text(json.dumps(prepare(folder, case)))
    rivals = json.loads(known.read_text())
    seconds, rules = max(10, 0.015 * rivals["gates"]), LIBRARIES[case.split(":")[-2]]
    counts = [rivals["qiskit"], rivals["pytket"]]
    for name, layout in map(RUNS.__getitem__, args.runs):
        flags = ["--rules", rules, "--layout", layout]
        counts.append(optimise(args.regraft, folder / f"{name}.qasm", seconds, flags))
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="FILE:DEVICE:GATE:LEVEL")
    parser.add_argument("--regraft", type=Path, required=True)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--runs", nargs="*", choices=RUNS, default=list(RUNS))
    parser.add_argument("--jobs", type=int, default=1)
    args = parser.parse_args()
    print("| Case | Qiskit | pytket |", " | ".join(args.runs), "|")
    ratios = []
    with ProcessPoolExecutor(args.jobs) as pool:
        rows = pool.map(partial(measure, args), args.cases)
        for case, counts in zip(args.cases, rows, strict=True):
            print(f"| {Path(case).name} |", " | ".join(map(str, counts)), "|", flush=True)
            ratios.append([count / min(counts[:2]) for count in counts[2:]])
    means = (f"{geometric_mean(column):.3f}" for column in zip(*ratios, strict=True))
    print("| Over the better rival | | |", " | ".join(means), "|")


if __name__ == "__main__":
    main()
