"""Finds out whether Qiskit's own optimisation stage would round an angle.

Each of its passes takes what is all but 0 for 0, and one pass makes such angles for the next. So
the stage is watched, and every circuit that it has on the way is judged.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import pi, remainder, tau

from qiskit.circuit import QuantumCircuit, Qubit
from qiskit.circuit.commutation_library import SessionCommutationChecker
from qiskit.circuit.library import RXGate, RZGate
from qiskit.converters import circuit_to_dag, dag_to_circuit
from qiskit.dagcircuit import DAGCircuit
from qiskit.synthesis import TwoQubitWeylDecomposition
from qiskit.transpiler import PassManager
from qiskit.transpiler.passes import Collect2qBlocks, ConsolidateBlocks

from regraft._qiskit_blocks import every_step
from regraft._qiskit_splice import has_blocks

# What rounding leaves of an angle that is 0, and the largest that the stage takes for 0.
_NOISE = 1e-10
_DROPPED = 1e-5
# It measures a sum against that in units of 4 pi.
_DROPPED_SUM = 2 * tau * _DROPPED

# For each axis: a rotation about it, the multiples to which the stage rounds a sum, and the gates
# that it adds up, with their angles if those are fixed.
_EIGHTHS = {"t": 1, "tdg": -1, "s": 2, "sdg": -2, "z": 4}
_AXES = (
    (
        RZGate(1.0),
        tau,
        dict.fromkeys(("rz", "p", "u1")) | {name: it * pi / 4 for name, it in _EIGHTHS.items()},
    ),
    (RXGate(1.0), pi / 2, {"rx": None, "x": 0.0, "sx": 0.0, "sxdg": 0.0}),
)


def rounds(stage: PassManager, circuit: QuantumCircuit) -> bool:
    """Whether `stage` may make something of `circuit` that is close to it, but not equal."""
    last, is_rounded = circuit_to_dag(circuit), _is_rounded(circuit)

    def judge(dag: DAGCircuit, **_: object) -> None:
        nonlocal last, is_rounded
        if not is_rounded and dag != last:
            now = dag_to_circuit(dag)
            last, is_rounded = circuit_to_dag(now), _is_rounded(now)

    if not is_rounded:
        stage.run(circuit, callback=judge)
    return is_rounded


def _is_rounded(circuit: QuantumCircuit) -> bool:
    """Whether a rotation or a sum of some is all but 0, or the gates on a pair are all but a
    simpler gate."""
    gates = (step for step in every_step(circuit) if step.is_standard_gate())
    angles = (it for step in gates for it in step.params if isinstance(it, float))
    if any(_NOISE < abs(remainder(it, tau)) < _DROPPED for it in angles):
        return True
    if any(_NOISE < it < _DROPPED_SUM for it in _sums(circuit)):
        return True
    merged = PassManager([Collect2qBlocks(), ConsolidateBlocks(force_consolidate=True)])
    for step in every_step(merged.run(circuit)):
        if step.name == "unitary" and len(step.qubits) == 2:
            matrix = step.operation.to_matrix()
            near, exact = (TwoQubitWeylDecomposition(matrix, it) for it in (1 - 1e-9, None))
            # Where `a` is pi/4, as in a swap, `c` has either sign.
            gaps = (near.a - exact.a, near.b - exact.b, abs(near.c) - abs(exact.c))
            if max(map(abs, gaps)) > _NOISE:
                return True
    return False


def _sums(circuit: QuantumCircuit) -> Iterator[float]:
    """How near to nothing the sums of rotations come that can meet across other gates."""
    for step in filter(has_blocks, circuit.data):
        for block in step.operation.blocks:
            yield from _sums(block)
    for rotation, period, known in _AXES:
        # The running total on each qubit. Any part of a run may be added up.
        runs: dict[Qubit, list[float]] = defaultdict(lambda: [0.0])
        for step in circuit.data:
            if step.name in known and step.is_standard_gate():
                angle = step.params[0] if known[step.name] is None else known[step.name]
                if isinstance(angle, float):
                    run = runs[step.qubits[0]]
                    run.append(run[-1] + angle)
                continue
            for qubit in filter(runs.__contains__, step.qubits):
                other = (step.operation, step.qubits, step.clbits)
                if not SessionCommutationChecker.commute(rotation, [qubit], [], *other):
                    yield from _gaps(runs.pop(qubit), period)
        for run in runs.values():
            yield from _gaps(run, period)


def _gaps(totals: list[float], period: float) -> Iterator[float]:
    """The distances between neighbours on a circle. One rotation alone is not added up."""
    if len(totals) > 2:
        places = sorted(it % period for it in totals)
        yield from (b - a for a, b in pairwise([*places, places[0] + period]))
