"""Qiskit's own optimisation stage, which the plugin must be no worse than."""

from copy import copy

from qiskit.circuit import QuantumCircuit
from qiskit.transpiler import PassManager, PassManagerConfig, Target
from qiskit.transpiler.preset_passmanagers.plugin import PassManagerStagePluginManager

from regraft._api import listed_pairs
from regraft._exchange import PassOptions, has_map
from regraft._qiskit_blocks import every_step, is_sealed
from regraft._qiskit_fit import dead_sites
from regraft._qiskit_rounding import rounds
from regraft._qiskit_target import actions
from regraft._results import CircuitReport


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


def objection(circuit: QuantumCircuit, report: CircuitReport, stage: PassManager) -> str | None:
    """Why `stage` must not have `circuit`, of which this is the `report`, if it must not."""
    if report.syndrome_gates:
        return "may change its syndrome extraction"
    if any(map(is_sealed, every_step(circuit))):
        return "may change its timed or marked boxes"
    return "rounds its angles" if rounds(stage, circuit) else None
