"""Cirq's gates by the program's names, and back. Angles and phases are in half turns."""

from collections.abc import Callable
from typing import NamedTuple

import cirq
import numpy as np

from regraft._exchange import Angle

DEFINITIONS = "gate cxpow(a) c,t { h t; cp(a) c,t; h t; }\n"

_ROTATIONS: dict[type[cirq.EigenGate], str] = {
    cirq.XPowGate: "rx",
    cirq.YPowGate: "ry",
    cirq.ZPowGate: "rz",
    cirq.XXPowGate: "rxx",
    cirq.YYPowGate: "ryy",
    cirq.ZZPowGate: "rzz",
}
_PHASES: dict[type[cirq.EigenGate], str] = {cirq.CZPowGate: "cp", cirq.CXPowGate: "cxpow"}
_PLAIN: dict[str, cirq.Gate] = {
    "x": cirq.X,
    "y": cirq.Y,
    "z": cirq.Z,
    "h": cirq.H,
    "s": cirq.S,
    "sdg": cirq.S**-1,
    "t": cirq.T,
    "tdg": cirq.T**-1,
    "sx": cirq.X**0.5,
    "sxdg": cirq.X**-0.5,
    "id": cirq.I,
    "cx": cirq.CX,
    "cy": cirq.ControlledGate(cirq.Y),
    "cz": cirq.CZ,
    "ch": cirq.ControlledGate(cirq.H),
    "swap": cirq.SWAP,
    "iswap": cirq.ISWAP,
    "ccx": cirq.CCX,
    "ccz": cirq.CCZ,
    "cswap": cirq.CSWAP,
}
_NAMES = {gate: name for name, gate in _PLAIN.items()} | {cirq.Y.controlled(): "cy"}
_WITH_AN_ANGLE: dict[str, Callable[[Angle], cirq.Gate]] = {
    "p": lambda it: cirq.Z**it,
    "u1": lambda it: cirq.Z**it,
    "cp": lambda it: cirq.CZ**it,
    "cu1": lambda it: cirq.CZ**it,
}


class Spelling(NamedTuple):
    """A gate as some of the program's, each with its angles and on all of the qubits."""

    gates: list[tuple[str, list[Angle]]]
    phase: Angle = 0


def spelling(gate: cirq.Gate | None) -> Spelling | None:
    """There is none for a gate that stays as it is."""
    if gate is None or any(size != 2 for size in cirq.qid_shape(gate)):
        return None
    if isinstance(gate, cirq.EigenGate | cirq.ControlledGate | cirq.CSwapGate | cirq.IdentityGate):
        is_plain = not cirq.is_parameterized(gate) and cirq.num_qubits(gate) <= 3
        if is_plain and (name := next((_NAMES[it] for it in _NAMES if it == gate), None)):
            return Spelling([(name, [])])
    if isinstance(gate, cirq.PhasedXPowGate):
        return _phased(gate.exponent, gate.phase_exponent, 0, gate.exponent * gate.global_shift)
    if isinstance(gate, cirq.PhasedXZGate):
        return _phased(gate.x_exponent, gate.axis_phase_exponent, gate.z_exponent, 0)
    for names, shift in ((_ROTATIONS, 0.5), (_PHASES, 0.0)):
        for kind, name in names.items():
            if isinstance(gate, kind):
                return Spelling(
                    [(name, [gate.exponent])], gate.exponent * (gate.global_shift + shift)
                )
    return None


def _phased(x: Angle, axis: Angle, z: Angle, phase: Angle) -> Spelling:
    return Spelling([("rz", [-axis]), ("rx", [x]), ("rz", [axis + z])], phase + (x + z) / 2)


def gate_named(name: str, angles: list[Angle]) -> cirq.Gate:
    """The gate with the very matrix that the program means."""
    if name == "ecr":
        rows = [[0, 0, 1, 1j], [0, 0, 1j, 1], [1, -1j, 0, 0], [-1j, 1, 0, 0]]
        return cirq.MatrixGate(np.array(rows) / 2**0.5, name="ECR")
    if not angles:
        return _PLAIN[name]
    if name in _WITH_AN_ANGLE:
        return _WITH_AN_ANGLE[name](angles[0])
    kind = next(kind for kind, its in _ROTATIONS.items() if its == name)
    return kind(exponent=angles[0], global_shift=-0.5)
