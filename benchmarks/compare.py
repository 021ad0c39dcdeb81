# /// script
# requires-python = ">=3.11"
# dependencies = ["matplotlib", "pytket", "qiskit", "tzap"]
# ///
"""Compares regraft with Qiskit, tzap and pytket on a folder of OpenQASM 2 files, one core each.

Prints a table of two-qubit counts, and draws count against time. A regraft result counts only if
`regraft verify` accepts it. Every time is that of a whole process, reading and writing included.
"""

import argparse
import json
import os
import queue
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from matplotlib.figure import Figure
from qiskit import QuantumCircuit, transpile

PEER_TIMEOUT_S = 600
TZAP = str(Path(sys.executable).with_name("tzap"))
YARDSTICK = "tzap -Osuper"
QISKIT = """
import sys
from qiskit import QuantumCircuit, qasm2, transpile
circuit = QuantumCircuit.from_qasm_file(sys.argv[1])
result = transpile(circuit, basis_gates=["h", "x", "rz", "cx"], optimization_level=3,
                   seed_transpiler=0)
qasm2.dump(result, sys.argv[2])
"""
# No permutation may be left over, so the swaps that the pass leaves implicit are written out.
PYTKET = """
import sys
from pytket import OpType, passes, qasm
circuit = qasm.circuit_from_qasm(sys.argv[1])
passes.GreedyPauliSimp(thread_timeout=600).apply(circuit)
circuit.replace_implicit_wire_swaps()
passes.AutoRebase({OpType.CX, OpType.U3}).apply(circuit)
qasm.circuit_to_qasm(circuit, sys.argv[2])
"""
PEERS = ("Qiskit", "tzap", "pytket")


@dataclass(frozen=True)
class Run:
    """One tool on one circuit. A tool that failed has no count."""

    circuit: str
    tool: str
    two_qubit: int | None
    seconds: float
    proof_bytes: int = 0


def two_qubit_count(path: Path) -> int:
    """The cx gates of a file, once every other gate on several qubits is spelled with them."""
    circuit = QuantumCircuit.from_qasm_file(str(path))
    lowered = transpile(circuit, basis_gates=["u", "cx"], optimization_level=0)
    return int(lowered.count_ops().get("cx", 0))


class Bench:
    """Runs commands side by side, each pinned to a core of its own."""

    def __init__(self, regraft: str, out: Path, jobs: int) -> None:
        self.regraft = regraft
        self.out = out
        self.cores: queue.Queue[int] = queue.Queue()
        for core in sorted(os.sched_getaffinity(0))[:jobs]:
            self.cores.put(core)

    def timed(self, command: Sequence[object], timeout_s: float) -> tuple[bool, float]:
        """Whether the command succeeded, and how long it took."""
        core = self.cores.get()
        began = time.monotonic()
        try:
            pinned = ["taskset", "--cpu-list", str(core), *map(str, command)]
            done = subprocess.run(pinned, capture_output=True, timeout=timeout_s, check=False)
            return done.returncode == 0, time.monotonic() - began
        except subprocess.TimeoutExpired:
            return False, timeout_s
        finally:
            self.cores.put(core)

    def folder(self, tool: str) -> Path:
        folder = self.out / "".join(char if char.isalnum() else "_" for char in tool)
        folder.mkdir(parents=True, exist_ok=True)
        return folder

    def peer(self, circuit: Path, tool: str, command: Callable[[Path], Sequence[object]]) -> Run:
        result = self.folder(tool) / circuit.name
        worked, seconds = self.timed(command(result), PEER_TIMEOUT_S)
        return Run(circuit.stem, tool, two_qubit_count(result) if worked else None, seconds)

    def ours(self, circuit: Path, tool: str, budget_s: float) -> Run:
        out = self.folder(tool) / circuit.stem
        limits = ["--threads", 1, "--time", f"{round(budget_s * 1000)}ms"]
        command = [self.regraft, "optimize", circuit, "--out", out, *limits]
        worked, seconds = self.timed(command, budget_s + PEER_TIMEOUT_S)
        result, proof = out / circuit.name, out / f"{circuit.stem}.proof"
        verify = [self.regraft, "verify", circuit, result, proof]
        if not (worked and self.timed(verify, PEER_TIMEOUT_S)[0]):
            return Run(circuit.stem, tool, None, seconds)
        return Run(circuit.stem, tool, two_qubit_count(result), seconds, proof.stat().st_size)

    def script(self, circuit: Path, tool: str, source: str) -> Run:
        return self.peer(circuit, tool, lambda to: [sys.executable, "-c", source, circuit, to])

    def all_tools(self, circuit: Path, budgets_s: Sequence[float], pytket: bool) -> list[Run]:
        best_peer = self.peer(circuit, YARDSTICK, lambda to: [TZAP, circuit, "-Osuper", "-o", to])
        return [
            Run(circuit.stem, "input", two_qubit_count(circuit), 0.0),
            self.script(circuit, "Qiskit level 3", QISKIT),
            *([self.script(circuit, "pytket GreedyPauliSimp", PYTKET)] if pytket else []),
            self.peer(circuit, "tzap -O3", lambda to: [TZAP, circuit, "-O3", "-o", to]),
            best_peer,
            self.ours(circuit, "regraft, same time", best_peer.seconds),
            *(self.ours(circuit, f"regraft {budget:g} s", budget) for budget in budgets_s),
        ]


def columns(rows: Sequence[Sequence[Run]]) -> list[tuple[str, int, float, float]]:
    """Each tool's total count, mean cut and total time. A failure counts as the input."""
    sums = []
    for runs in zip(*rows, strict=True):
        before = [row[0].two_qubit or 0 for row in rows]
        after = [
            b if r.two_qubit is None else r.two_qubit for r, b in zip(runs, before, strict=True)
        ]
        cuts = [100 * (1 - a / b) for a, b in zip(after, before, strict=True) if b]
        seconds = sum(run.seconds for run in runs)
        sums.append((runs[0].tool, sum(after), sum(cuts) / max(len(cuts), 1), seconds))
    return sums


def table(rows: Sequence[Sequence[Run]]) -> str:
    def cell(run: Run) -> str:
        count = "failed" if run.two_qubit is None else f"{run.two_qubit:,}"
        is_peer = run.tool.startswith(PEERS)
        return f"{count} ({run.seconds:.1f} s)" if is_peer else count

    sums = columns(rows)
    lines = [
        ["Circuit", *(tool for tool, *_ in sums)],
        ["---", *("---:" for _ in sums)],
        *([row[0].circuit, *map(cell, row)] for row in rows),
        ["total", *(f"{total:,}" for _, total, _, _ in sums)],
        ["mean cut", *(f"{cut:.1f}%" for _, _, cut, _ in sums)],
    ]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def plot(rows: Sequence[Sequence[Run]], path: Path) -> None:
    (_, before, _, _), *sums = columns(rows)
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    axes.axhline(before, color="grey", linestyle=":", label="input")
    for name in (*PEERS, "regraft"):
        points = sorted(
            (s / len(rows), total) for tool, total, _, s in sums if tool.startswith(name)
        )
        if points:
            axes.plot(*zip(*points, strict=True), marker="o", label=name)
    axes.set(
        xscale="log",
        xlabel="mean seconds for each circuit, one core",
        ylabel="two-qubit gates left",
    )
    axes.legend()
    figure.savefig(path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the circuits")
    parser.add_argument("--out", type=Path, required=True, help="for results, table and plot")
    parser.add_argument("--regraft", default="regraft", help="the program")
    parser.add_argument("--seconds", type=float, nargs="*", default=[2, 60], help="other budgets")
    parser.add_argument("--jobs", type=int, default=1, help="circuits at once, a core each")
    parser.add_argument("--pytket", action="store_true", help="also its Pauli resynthesis")
    args = parser.parse_args()
    circuits = sorted(args.folder.glob("*.qasm"))
    if not circuits:
        parser.error(f"{args.folder} holds no .qasm file")
    bench = Bench(args.regraft, args.out, args.jobs)
    with ThreadPoolExecutor(args.jobs) as pool:
        rows = list(pool.map(lambda it: bench.all_tools(it, args.seconds, args.pytket), circuits))
    (args.out / "runs.json").write_text(json.dumps([asdict(run) for row in rows for run in row]))
    plot(rows, args.out / "count-against-time.svg")
    print(table(rows))


if __name__ == "__main__":
    main()
