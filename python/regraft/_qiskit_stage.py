"""Qiskit's own optimisation stage, which the plugin must be no worse than."""

from copy import copy
from math import remainder, tau

from qiskit.circuit import QuantumCircuit
from qiskit.synthesis import TwoQubitWeylDecomposition
from qiskit.transpiler import PassManager, PassManagerConfig, Target
from qiskit.transpiler.passes import Collect2qBlocks, ConsolidateBlocks
from qiskit.transpiler.preset_passmanagers.plugin import PassManagerStagePluginManager

from regraft._api import listed_pairs
from regraft._exchange import PassOptions, has_map
from regraft._qiskit_blocks import every_step, is_sealed
from regraft._qiskit_fit import dead_sites
from regraft._qiskit_target import actions
from regraft._results import CircuitReport

# What rounding leaves of an angle that is 0, and the largest that the stage takes for 0.
_NOISE = 1e-10
_DROPPED = 1e-5


def own_stage(config: PassManagerConfig, level: int | None) -> PassManager | None:
    """The stage as exact as it can be made, without the step that moves qubits. Qiskit leaves that
    out after a layout by a named method. The map must stay, or gates would not be turned to fit."""
    config = copy(config)
    config.approximation_degree, config.layout_method = 1.0, "trivial"
    return PassManagerStagePluginManager().get_passmanager_stage(
        "optimization", "default", config, 2 if level is None else level
    )


def is_on_device(result: QuantumCircuit, target: Target | None, options: PassOptions) -> bool:
    """Whether the device can run the stage's `result`, with no qubit moved. Qiskit routes over dead
    pairs and qubits, and without a basis it does not route gates on three qubits or more."""
    if result.layout is not None:
        return False
    calls = {(step.name, on) for step, on in actions(result)}
    sites = {on for _, on in calls}
    if target is not None:
        is_live = not any(dead <= {*on} for dead in dead_sites(target) for on in sites)
        return is_live and all(target.instruction_supported(*call) for call in calls)
    pairs = {*map(frozenset, listed_pairs(options.get("coupling")))}
    return not has_map(options) or all(len(on) < 2 or frozenset(on) in pairs for on in sites)


def objection(circuit: QuantumCircuit, report: CircuitReport) -> str | None:
    """Why the stage must not have `circuit`, of which this is the `report`, if it must not."""
    if report.syndrome_gates:
        return "may change its syndrome extraction"
    if any(map(is_sealed, every_step(circuit))):
        return "may change its timed or marked boxes"
    return "rounds its angles" if _is_rounded(circuit) else None


def _is_rounded(circuit: QuantumCircuit) -> bool:
    """Whether a rotation is all but 0, or the gates on a pair are all but a simpler gate."""
    gates = (step for step in every_step(circuit) if step.is_standard_gate())
    angles = (it for step in gates for it in step.params if isinstance(it, float))
    if any(_NOISE < abs(remainder(it, tau)) < _DROPPED for it in angles):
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
