"""Gives a Qiskit circuit a global phase that may have thousands of unbound parameters.

Qiskit stalls in `compose` on a `global_phase` of 60 parameters, and saves one of more than 64 KiB
to QPY that it cannot load. But p(a) is exp(ia/2) rz(a), so the rotations can hold most of it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import compress
from math import isclose

from qiskit.circuit import QuantumCircuit
from qiskit.circuit.library import GlobalPhaseGate, PhaseGate

from regraft._exchange import Angle, Linear
from regraft._qiskit_angles import as_linear, scaled, total

_Terms = list[tuple[float, Angle]]
_Sum = dict[Angle, float]
"""The factor of each parameter, or of each expression that is not linear."""

# Qiskit may expand a group, in time that is exponential in its size.
_GROUP_PARAMETERS = 8
# A phase of so many terms troubles nothing, and leaves the result in the library's gates.
_HARMLESS_TERMS = 24
_QPY_PHASE_BYTES = 2**16
# More than QPY takes for a term, apart from the text of its expression.
_QPY_TERM_BYTES = 128
_QPY_BYTES_PER_CHARACTER = 4


def add_phase(
    circuit: QuantumCircuit,
    linear: Linear,
    parameters: set[Angle],
    *,
    may_use_p: bool = False,
    may_use_phase_gates: bool = False,
) -> None:
    """Multiplies `circuit` by exp(i·linear), and lets all of `parameters` be bound in it."""
    constant, terms = linear
    phase: _Sum = {}
    _shift(phase, terms, 1)
    if may_use_p and len(phase) > _HARMLESS_TERMS:
        gained, phase = _moved_into_rotations(circuit, phase)
        constant -= gained
    phase |= dict.fromkeys(parameters.difference(circuit.parameters, phase), 0.0)
    earlier = circuit.global_phase
    held = [*getattr(earlier, "parameters", ()), *phase]
    size = sum(_QPY_TERM_BYTES + _QPY_BYTES_PER_CHARACTER * len(str(each)) for each in held)
    if may_use_phase_gates and size >= _QPY_PHASE_BYTES:
        # They go first, so that final measurements stay final.
        steps = circuit.data.copy()
        circuit.clear()
        for group in _grouped(phase):
            circuit.append(GlobalPhaseGate(group))
        for step in steps:
            circuit._append(step)
        phase = {}
    if (phase or constant) and not all(atom.is_symbol() for _, atom in as_linear(earlier)[1]):
        earlier = _enclosed(earlier, 1)
    circuit.global_phase = total([earlier, *_grouped(phase), constant])


def _enclosed(atom: Angle, factor: float) -> Angle:
    """The product up to whole turns, in a form that Qiskit does not open when it adds."""
    return scaled(atom, factor / 2).tan().arctan() * 2


def _shift(phase: _Sum, terms: _Terms, times: float) -> None:
    for factor, atom in terms:
        before = phase.pop(atom, 0.0)
        if not isclose(before, -times * factor, rel_tol=1e-14):
            phase[atom] = before + times * factor


def _moved_into_rotations(circuit: QuantumCircuit, phase: _Sum) -> tuple[float, _Sum]:
    """Makes `p` of those `rz` that leave least of `phase`. Returns the constant phase that
    they have gained, and what they leave."""
    data = circuit.data
    places = [at for at, it in enumerate(data) if it.is_parameterized() and it.name == "rz"]
    places = [at for at in places if data[at].is_standard_gate()]
    linear = [as_linear(data[at].params[0]) for at in places]
    angles = [terms for _, terms in linear]
    # An angle that is not linear came into the phase as one term, with a half for each use.
    counts = Counter(atom for terms in angles for _, atom in terms if not atom.is_symbol())
    for atom, count in counts.items():
        if factor := phase.pop(atom * (count / 2), 0.0):
            _shift(phase, [(factor, atom)], count / 2)
    attempts = (_descend(phase.copy(), angles, start) for start in (False, True))
    rest, chosen = min(attempts, key=lambda attempt: len(attempt[0]))
    for at in compress(places, chosen):
        (angle,) = data[at].params
        data[at] = data[at].replace(operation=PhaseGate(angle))
    return sum(constant for constant, _ in compress(linear, chosen)) / 2, rest


def _descend(phase: _Sum, angles: list[_Terms], start: bool) -> tuple[_Sum, list[bool]]:
    """Starts with every rotation as `p` or with none, and changes each if that leaves less."""
    chosen = [start] * len(angles)
    for terms in angles if start else ():
        _shift(phase, terms, -0.5)
    for index, terms in enumerate(angles):
        times = 0.5 if start else -0.5
        changes = ((phase.get(atom, 0.0), times * factor) for factor, atom in terms)
        if sum(abs(now + change) - abs(now) for now, change in changes) < 0:
            _shift(phase, terms, times)
            chosen[index] = not start
    return phase, chosen


def _grouped(phase: _Sum) -> Iterator[Angle]:
    """The sum in few terms, such as `(a + b + ...) * 0.5`. For each parameter that it binds, Qiskit
    takes time that is quadratic in the terms."""
    by_factor: dict[float, list[Angle]] = defaultdict(list)
    for atom, factor in phase.items():
        # With no factor to enclose it, a group would be a sum that is added to a sum.
        if atom.is_symbol() and not isclose(abs(factor), 1):
            by_factor[factor].append(atom)
        else:
            yield atom * factor if atom.is_symbol() else _enclosed(atom, factor)
    for factor, parameters in by_factor.items():
        # Qiskit's own order, which it is slow to restore: by name, and a vector's by index.
        parameters.sort(key=lambda it: (it.name.partition("[")[0], len(it.name), it.name))
        size = _GROUP_PARAMETERS if factor else len(parameters)
        for start in range(0, len(parameters), size):
            group = total(parameters[start : start + size])
            # A product with zero does not survive QPY in Qiskit 2.3. A power is never expanded.
            yield group * factor if factor else group**0 - 1
