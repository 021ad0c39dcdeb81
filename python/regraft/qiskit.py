"""A transpiler pass for Qiskit."""

from collections.abc import Iterable
from typing import Unpack

from qiskit.circuit import Clbit, Operation, ParameterExpression, QuantumCircuit, Qubit
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.dagcircuit import DAGCircuit
from qiskit.transpiler import PropertySet, TransformationPass

from regraft._api import Options
from regraft._exchange import Angle, Exchange, balanced_sum, pass_options

__all__ = ["RegraftPass"]

_Instruction = tuple[Operation, tuple[Qubit, ...], tuple[Clbit, ...]]

_SAME_NAME = (
    "id h x y z s sdg t tdg sx sxdg p r rx ry rz u u1 u2 u3 cx cy cz ch cs csdg csx cp crx cry crz "
    "cu cu1 cu3 dcx ecr iswap swap rxx ryy rzx rzz ccx ccz cswap rccx"
)
_NAMES = {name: name for name in _SAME_NAME.split()} | {
    "c3sx": "c3sqrtx",
    "global_phase": "gphase",
    "mcx": "c3x",
    "rcccx": "rc3x",
}
_STANDARD = get_standard_gate_name_mapping()


class RegraftPass(TransformationPass):  # type: ignore[misc]
    """Cuts the two-qubit gates of a circuit, and checks the proof that it is still the same.

    Standard gates come back in the gates of the rule library. Every other operation stays as it
    is. Registers, layout, unbound parameters and the global phase are kept.

    The options are those of `regraft.optimize`, but `time` is 10 seconds unless given, and a
    circuit that has a layout stays on the qubit pairs that it uses unless `coupling` is given.
    The pass leaves its `regraft.CircuitReport` in the property set, under `"regraft"`.
    """

    def __init__(self, **options: Unpack[Options]) -> None:
        super().__init__()
        self._options = pass_options(options)

    def __call__(
        self, circuit: QuantumCircuit, property_set: PropertySet | None = None
    ) -> QuantumCircuit:
        """Runs the pass alone. Unlike a pass manager, this keeps a layout that `circuit` has."""
        properties = PropertySet() if property_set is None else property_set
        if circuit.layout is not None:
            circuit.layout.write_into_property_set(properties)
        return super().__call__(circuit, properties)

    def run(self, dag: DAGCircuit) -> DAGCircuit:
        options = self._options.copy()
        if self.property_set["layout"] is not None:
            options.setdefault("coupling", "input")
        result = dag.copy_empty_like()

        def append_all(instructions: Iterable[_Instruction]) -> None:
            append = result.apply_operation_back
            for operation, qubits, bits in instructions:
                append(operation, qubits, bits, check=False)

        exchange, parameters = _export(dag)
        self.property_set["regraft"], phase = exchange.run(options, _make_gate, append_all)
        result.global_phase += phase
        _keep_parameters(result, parameters)
        return result


def _export(dag: DAGCircuit) -> tuple[Exchange[_Instruction], set[ParameterExpression]]:
    """The circuit on its way out, and the parameters of its gates."""
    exchange: Exchange[_Instruction] = Exchange(dag.qubits)
    parameters: set[ParameterExpression] = set()

    def text(angle: Angle) -> str:
        if not isinstance(angle, ParameterExpression):
            return repr(float(angle))
        parameters.update(angle.parameters)
        return exchange.linear(*_as_linear(angle))

    for node in dag.topological_op_nodes():
        name = _NAMES.get(node.name)
        if name and node.is_standard_gate():
            exchange.gate(name, [*map(text, node.params)], node.qargs)
        else:
            # The edges include the bits and variables that a condition reads.
            wires = [wire for _, _, wire in dag.edges(node)]
            exchange.keep((node.op, node.qargs, node.cargs), wires)
    return exchange, parameters


def _as_linear(angle: ParameterExpression) -> tuple[float, list[tuple[float, Angle]]]:
    """The constant and the terms of `angle`. One that is not linear is a single term."""
    parameters = sorted(angle.parameters, key=lambda parameter: parameter.name)
    try:
        terms = [(float(angle.gradient(parameter)), parameter) for parameter in parameters]
        return float(angle.bind(dict.fromkeys(parameters, 0))), terms
    except (TypeError, RuntimeError, ZeroDivisionError):
        return 0.0, [(1.0, angle)]


def _make_gate(name: str, angles: list[Angle], qubits: list[Qubit]) -> _Instruction:
    gate = _STANDARD[name]
    return gate.base_class(*angles) if angles else gate, tuple(qubits), ()


def _keep_parameters(dag: DAGCircuit, parameters: set[ParameterExpression]) -> None:
    """Keeps the parameters that cancelled out bindable, as zero terms of the global phase."""
    if not parameters:
        return
    angles = [dag.global_phase, *(angle for node in dag.op_nodes() for angle in node.params)]
    used = (angle.parameters for angle in angles if isinstance(angle, ParameterExpression))
    if lost := parameters.difference(*used):
        dag.global_phase += balanced_sum([0 * parameter for parameter in lost])
