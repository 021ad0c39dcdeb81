"""A compiler pass for pytket."""

from collections.abc import Iterable
from typing import Unpack

from pytket._tket.circuit import BarrierOp
from pytket.circuit import Circuit, Op, OpType, UnitID
from pytket.passes import BasePass, CustomPass
from sympy import Expr

from regraft._api import Options
from regraft._exchange import Angle, Exchange, pass_options

__all__ = ["RegraftPass"]

_Command = tuple[Op, list[UnitID], str | None]

_SAME_NAME = (
    "H X Y Z S Sdg T Tdg V Vdg SX SXdg Rx Ry Rz U1 U2 U3 TK1 CX CY CZ CH CS CSdg CSX CRx CRy CRz "
    "CU1 CU3 ECR SWAP ZZMax CCX CSWAP BRIDGE"
)
_NAMES: dict[OpType, str] = {OpType[name]: name.lower() for name in _SAME_NAME.split()} | {
    OpType.ISWAPMax: "iswap",
    OpType.noop: "id",
    OpType.Phase: "gphase",
    OpType.PhasedX: "r",
    OpType.XXPhase: "rxx",
    OpType.YYPhase: "ryy",
    OpType.ZZPhase: "rzz",
}
_TYPES = {name: kind for kind, name in _NAMES.items()} | {"p": OpType.U1, "cp": OpType.CU1}
_DEFINITIONS = """
gate v q { rx(pi/2) q; }
gate vdg q { rx(-pi/2) q; }
gate tk1(a,b,c) q { rz(c) q; rx(b) q; rz(a) q; }
gate zzmax a,b { rzz(pi/2) a,b; }
gate bridge a,b,c { cx a,b; cx b,c; cx a,b; cx b,c; }
"""


def RegraftPass(**options: Unpack[Options]) -> BasePass:
    """A pass that cuts the two-qubit gates of a circuit, and checks the proof of the result.

    Common gates come back in the gates of the rule library. Every other operation, and any that is
    in a named group, stays as it is. Units, symbols, the implicit permutation and the global phase
    are kept. The options are those of `regraft.optimize`, but `time` is 10 seconds unless given.
    """
    settled = pass_options(options)
    return CustomPass(lambda circuit: _optimize(circuit, settled), label="regraft")


def _optimize(circuit: Circuit, options: Options) -> Circuit:
    result = _without_commands(circuit)

    def append_all(commands: Iterable[_Command]) -> None:
        for op, units, group in commands:
            named = {} if group is None else {"opgroup": group}
            if isinstance(op, BarrierOp):
                result.add_barrier(units, op.data)
            else:
                result.add_gate(op, units, **named)

    _, phase = _export(circuit).run(options, _make_gate, append_all)
    result.add_phase(circuit.phase + phase)
    _copy_boundary(circuit, result)
    return result


def _export(circuit: Circuit) -> Exchange[_Command]:
    exchange: Exchange[_Command]
    exchange = Exchange(circuit.qubits, in_half_turns=True, definitions=_DEFINITIONS)
    for command in circuit:
        op, units, group = command.op, command.args, command.opgroup
        name = _NAMES.get(op.type)
        if name and group is None:
            exchange.gate(name, [exchange.linear(*_as_linear(each)) for each in op.params], units)
        else:
            exchange.keep((op, units, group), units)
    return exchange


def _as_linear(angle: Angle) -> tuple[float, list[tuple[float, Angle]]]:
    """The constant of `angle`, and its other terms with their numeric factors."""
    if not isinstance(angle, Expr):
        return float(angle), []
    constant, terms = angle.as_coeff_add(*angle.free_symbols)
    factored = (term.as_coeff_Mul() for term in terms)
    return float(constant), [(float(factor), rest) for factor, rest in factored]


def _make_gate(name: str, angles: list[Angle], qubits: list[UnitID]) -> _Command:
    return Op.create(_TYPES[name], angles), qubits, None


def _without_commands(circuit: Circuit) -> Circuit:
    blank = Circuit() if circuit.name is None else Circuit(circuit.name)
    for qubit in circuit.qubits:
        blank.add_qubit(qubit)
    for bit in circuit.bits:
        blank.add_bit(bit)
    return blank


def _copy_boundary(circuit: Circuit, result: Circuit) -> None:
    """Copies what pytket keeps outside the commands: how each wire starts, and where it ends."""
    if circuit.has_implicit_wireswaps:
        moves = circuit.implicit_qubit_permutation().items()
        swaps = _without_commands(circuit).to_dict()
        swaps["implicit_permutation"] = [[start.to_list(), end.to_list()] for start, end in moves]
        result.append(Circuit.from_dict(swaps))
    for qubit in circuit.created_qubits:
        result.qubit_create(qubit)
    for qubit in circuit.discarded_qubits:
        result.qubit_discard(qubit)
