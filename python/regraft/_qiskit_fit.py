"""The last step for a target: asks it about every instruction, where that instruction is.

The proof covers neither control flow nor a device whose gates differ from site to site. So a
standard gate that its sites lack is written in those that they have, and checked by its matrix.
"""

from cmath import phase
from collections.abc import Collection, Sequence
from contextlib import suppress
from functools import cache
from itertools import permutations
from math import isclose, pi

from qiskit.circuit import CircuitInstruction, Gate, Parameter, ParameterExpression, QuantumCircuit
from qiskit.circuit.equivalence_library import SessionEquivalenceLibrary
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Operator
from qiskit.transpiler import Target
from qiskit.transpiler.passes import BasisTranslator, GateDirection

from regraft._exchange import Angle, is_large, reduced
from regraft._program import RegraftError
from regraft._qiskit_angles import angles, as_linear, sample, total
from regraft._qiskit_open import alone, is_named_rightly
from regraft._qiskit_phase import add_phase
from regraft._qiskit_splice import JUMPS, has_blocks, splice

Sites = tuple[int, ...]
_Basis = frozenset[tuple[str, Sites]]
"""The gates that some sites have at any angle, each with its positions among those sites."""

ROTATIONS = ("rzz", "rxx")
"""The symmetric gates that devices run by angles from 0 to pi/2."""

_STANDARD = get_standard_gate_name_mapping()
# Qiskit's own checks do not ask a target about these.
_UNLISTED = ("barrier", "store", *JUMPS)


class OffTargetError(RegraftError):
    """The target cannot run a circuit on the qubits that it is on."""


class Fitter:
    """Holds circuits to one target, which must not change meanwhile. A gate that the target has
    both ways on a pair goes only the ways that are `listed`, if any is."""

    def __init__(self, target: Target, listed: Collection[Sites] = ()) -> None:
        self._target, self._dead = target, dead_sites(target)
        self._backwards = {on[::-1] for on in listed}.difference(listed)
        self._gates = _gates_for_translation(target)
        self._basis, self._template = cache(self._gates_on), cache(self._translated)

    def fitted(self, circuit: QuantumCircuit, sites: Sequence[int] = ()) -> QuantumCircuit:
        """The same circuit on the same `sites`, in instructions that the target has there."""
        result = circuit.copy_empty_like()
        places = dict(zip(circuit.qubits, sites or range(circuit.num_qubits), strict=True))
        for step in circuit.data:
            on = tuple(map(places.__getitem__, step.qubits))
            if not self._runs(step, on):
                splice(result, self._rewritten(step, on), step)
            elif has_blocks(step):
                blocks = [self.fitted(block, on) for block in step.operation.blocks]
                result._append(step.replace(operation=step.operation.replace_blocks(blocks)))
            else:
                result._append(step)
        return result if "global_phase" in self._target else _without_phase_gates(result)

    def couples(self, pair: Sites) -> bool:
        """Whether a `cx` can be written on that pair, if only by a rotation with bounded angles."""
        has_template = self._template("cx", self._basis(pair)) is not None
        return has_template or self._quarter_turn(pair) is not None

    def _quarter_turn(self, pair: Sites) -> Gate | None:
        """A rotation by pi/2 that the target has on that pair."""
        quarters = (_STANDARD[name].base_class(pi / 2) for name in ROTATIONS)
        return next((it for it in quarters if self._runs(CircuitInstruction(it), pair)), None)

    def _runs(self, step: CircuitInstruction, on: Sites) -> bool:
        if step.name in _UNLISTED or step.name == "global_phase":
            return True
        if len(on) == 2 and frozenset(on) in self._dead and not has_blocks(step):
            return False
        is_backwards = on in self._backwards and step.is_standard_gate()
        if is_backwards and self._runs(step, on[::-1]):
            return False
        values = step.params if step.is_standard_gate() else None
        is_there = self._target.instruction_supported(step.name, on, parameters=values)
        return is_there and is_named_rightly(step, self._target)

    def _rewritten(self, step: CircuitInstruction, on: Sites) -> QuantumCircuit:
        if step.is_standard_gate() and any(is_large(as_linear(it)[0]) for it in step.params):
            smaller = map(_smaller, step.params)
            return self.fitted(alone(step.operation.base_class(*smaller)), on)
        if step.is_standard_gate() and len(on) > 2:
            return self.fitted(step.operation.definition, on)
        if step.is_standard_gate():
            # No template has one whose angles are bounded.
            if step.name in ROTATIONS and self._runs(step, on[::-1]):
                return alone(step.operation).reverse_bits()
            if (template := self._template(step.name, self._basis(on))) is not None:
                values = dict(zip(_STANDARD[step.name].params, step.params, strict=True))
                if any(isinstance(it, ParameterExpression) for it in step.params):
                    return _checked(_filled(template, values), step.operation)
                return template.assign_parameters(values)
            if step.name == "rz" and (body := _in_eighths(step.operation)) is not None:
                return self.fitted(body, on)
            if len(on) == 2 and (turn := self._quarter_turn(on) or self._quarter_turn(on[::-1])):
                return self.fitted(
                    _cx_by(turn) if step.name == "cx" else step.operation.definition, on
                )
        raise OffTargetError(
            f"`{step.name}` on qubits {[*on]} cannot be written in the target's gates"
        )

    def _gates_on(self, on: Sites) -> _Basis:
        return frozenset(
            (name, at)
            for name, gate in self._gates.items()
            for at in permutations(range(len(on)), gate.num_qubits)
            if self._runs(CircuitInstruction(gate), tuple(on[it] for it in at))
        )

    def _translated(self, name: str, basis: _Basis) -> QuantumCircuit | None:
        """The standard gate of that name in `basis`, with its parameters unbound."""
        gate = _STANDARD[name]
        local = Target(num_qubits=gate.num_qubits)
        for each in sorted({each for each, _ in basis}):
            own = self._gates[each]
            local.add_instruction(
                own if own.name == each else _STANDARD[each],
                {at: None for it, at in sorted(basis) if it == each},
            )
        translate = BasisTranslator(SessionEquivalenceLibrary, None, target=local)
        with suppress(QiskitError):
            body = translate(GateDirection(None, local)(translate(alone(gate))))
            used = {(it.name, tuple(map(body.qubits.index, it.qubits))) for it in body.data}
            return _checked(self._with_own_gates(body), gate) if used <= basis else None
        return None

    def _with_own_gates(self, body: QuantumCircuit) -> QuantumCircuit:
        result = body.copy_empty_like()
        for step in body.data:
            if (own := self._gates[step.name]).name == step.name:
                result._append(step)
            else:
                result.append(own, step.qubits)
                rest = Operator(own).adjoint() @ Operator(step.operation)
                result.global_phase += phase(rest.data[0, 0])
        return result


def _gates_for_translation(target: Target) -> dict[str, Gate]:
    """The target's gates that take any angle, by name. One that has a fixed angle is listed under
    the standard gate that it equals up to a phase, as `rx(pi/2)` under `sx`."""
    gates, fixed = dict[str, Gate](), dict[str, Gate]()
    for name in target:
        gate = target.operation_from_name(name)
        if not isinstance(gate, Gate) or not gate.num_qubits or gate.name != name:
            continue
        is_free = [isinstance(angle, ParameterExpression) for angle in gate.params]
        if all(is_free) and not target.gate_has_angle_bounds(name):
            gates[name] = gate
        elif not any(is_free):
            plain = (it for it in _STANDARD.values() if isinstance(it, Gate) and not it.params)
            fixed |= {it.name: gate for it in plain if Operator(it).equiv(gate)}
    return fixed | gates


def dead_sites(target: Target) -> set[frozenset[int]]:
    """The qubits and pairs on which some operation has an error of 1."""
    entries = (entry for name in target for entry in target[name].items())
    return {frozenset(on) for on, it in entries if on and it and (it.error or 0) >= 1}


def _smaller(angle: Angle) -> Angle:
    """An equal angle to which a translation can add."""
    constant, terms = as_linear(angle)
    return total(angles((reduced(constant), terms))) if is_large(constant) else angle


def _in_eighths(rotation: Gate) -> QuantumCircuit | None:
    """An `rz` by a multiple of pi/4 in Clifford gates and `t`."""
    angle, terms = as_linear(rotation.params[0])
    eighths = round(angle * 4 / pi)
    if terms or not isclose(angle, eighths * pi / 4, rel_tol=0, abs_tol=1e-14):
        return None
    body = QuantumCircuit(1, global_phase=-angle / 2)
    for name in ("", "t", "s", "s t", "z", "z t", "sdg", "tdg")[eighths % 8].split():
        body.append(_STANDARD[name], [0])
    return body


def _cx_by(turn: Gate) -> QuantumCircuit:
    """A `cx` that has this `rzz` or `rxx` by pi/2 as its only gate on two qubits."""
    body = QuantumCircuit(2, global_phase=-pi / 4)
    body.h(outer := 1 if turn.name == "rzz" else 0)
    body.append(turn, [0, 1])
    (body.rz if turn.name == "rzz" else body.rx)(-pi / 2, [0, 1])
    body.h(outer)
    return _checked(body, _STANDARD["cx"])


def _filled(template: QuantumCircuit, values: dict[Parameter, Angle]) -> QuantumCircuit:
    """Qiskit's own assignment fails if a value has the name of a parameter, or cancels."""

    def fill(angle: Angle) -> Angle:
        constant, terms = as_linear(angle)
        return total([constant, *(values[parameter] * factor for factor, parameter in terms)])

    body = QuantumCircuit(template.qubits, global_phase=fill(template.global_phase))
    for step in template.data:
        gate = step.operation
        body.append(gate.base_class(*map(fill, gate.params)) if gate.params else gate, step.qubits)
    return body


def _checked(body: QuantumCircuit, gate: Gate) -> QuantumCircuit:
    ours, theirs = (
        Operator(it.assign_parameters(sample(it.parameters))) for it in (body, alone(gate))
    )
    if ours != theirs:
        raise RegraftError(f"this version of Qiskit translates `{gate.name}` wrongly")
    return body


def _without_phase_gates(circuit: QuantumCircuit) -> QuantumCircuit:
    if "global_phase" not in circuit.count_ops():
        return circuit
    result, constant, terms = circuit.copy_empty_like(), 0.0, []
    for step in circuit.data:
        if step.name == "global_phase":
            number, more = as_linear(step.params[0])
            constant += number
            terms += more
        else:
            result._append(step)
    add_phase(result, (constant, terms), set(circuit.parameters))
    return result
