"""Compares two circuits of the built-in libraries' gates by state vectors, on its own."""

import ast
import cmath
import math
import operator
import random
import re
from collections import defaultdict
from functools import cache
from typing import NamedTuple

MOST_QUBITS = 12
"""In one set of qubits that gates connect."""

_GATE = re.compile(
    r"(h|x|sx|r[xz]|rxx|rzz|c[xz]|ecr|ccx|reset)(?:\((.*)\))?"
    r" q\[(\d+)\](?:, ?q\[(\d+)\])?(?:, ?q\[(\d+)\])?;"
)
_OPERATORS = {
    ast.Add: operator.add,
    ast.Sub: operator.sub,
    ast.Mult: operator.mul,
    ast.Div: operator.truediv,
}


class Gate(NamedTuple):
    name: str
    angle: float
    qubits: tuple[int, ...]


def _value(node: ast.expr) -> float:
    match node:
        case ast.Constant(value=int() | float() as number):
            return number
        case ast.Name(id="pi"):
            return math.pi
        case ast.UnaryOp(op=ast.USub()):
            return -_value(node.operand)
        case ast.BinOp() if type(node.op) in _OPERATORS:
            return float(_OPERATORS[type(node.op)](_value(node.left), _value(node.right)))
    raise ValueError(f"cannot evaluate {ast.unparse(node)}")


@cache
def _gate(line: str) -> Gate:
    if (found := _GATE.fullmatch(line)) is None:
        raise ValueError(f"cannot read {line!r}")
    name, angle, *qubits = found.groups()
    radians = _value(ast.parse(angle, mode="eval").body) if angle else 0
    return Gate(name, radians, tuple(int(qubit) for qubit in qubits if qubit))


def parse(text: str) -> list[Gate]:
    """The gates of a file with one statement on a line and one register, `q`."""
    skipped = ("OPENQASM", "include", "qreg", "//", "gate ")
    return [_gate(line) for line in text.splitlines() if line and not line.startswith(skipped)]


def _lower(gate: Gate) -> list[Gate]:
    """The textbook's forms in h, x, rz and cx. A file's own definitions are not read."""
    last = gate.qubits[-1:]
    h, cx = Gate("h", 0, last), Gate("cx", 0, gate.qubits)

    def rzx(angle: float) -> list[Gate]:
        return [h, cx, Gate("rz", angle, last), cx, h]

    match gate.name:
        case "sx":
            return [h, Gate("rz", math.pi / 2, last), h]
        case "rx":
            return [h, Gate("rz", gate.angle, last), h]
        case "rzz":
            return [cx, Gate("rz", gate.angle, last), cx]
        case "rxx":
            both = [Gate("h", 0, gate.qubits[:1]), h]
            return [*both, cx, Gate("rz", gate.angle, last), cx, *both]
        case "cz":
            return [h, cx, h]
        case "ecr":
            return [*rzx(math.pi / 4), Gate("x", 0, gate.qubits[:1]), *rzx(-math.pi / 4)]
    return [gate]


def placed(gates: list[Gate], initial: list[int], final: list[int]) -> list[Gate]:
    """The gates on the qubits where each starts, and then swaps to those where each ends."""
    moved = [gate._replace(qubits=tuple(initial[it] for it in gate.qubits)) for gate in gates]
    places = list(initial)
    for qubit, end in enumerate(final):
        if (now := places[qubit]) != end:
            moved += [Gate("cx", 0, pair) for pair in ((now, end), (end, now), (now, end))]
            places[places.index(end)] = now
            places[qubit] = end
    return moved


def equal(first: list[Gate], second: list[Gate], zeros: frozenset[int] = frozenset()) -> bool:
    """Whether both do the same to a random state in which `zeros` are 0, up to a global phase.

    Each reset is taken to find a 0.
    """
    start = [Gate("reset", 0, (qubit,)) for qubit in sorted(zeros)]
    first, second = start + first, start + second
    linked: dict[int, frozenset[int]] = {}
    for qubits in {gate.qubits for gate in first + second}:
        part = frozenset(qubits).union(*(linked.get(qubit, ()) for qubit in qubits))
        linked.update(dict.fromkeys(part, part))
    parts: dict[frozenset[int], tuple[list[Gate], list[Gate]]] = defaultdict(lambda: ([], []))
    for side, gates in enumerate((first, second)):
        for gate in gates:
            parts[linked[gate.qubits[0]]][side].extend(_lower(gate))
    return all(_equal_on(part, tuple(a), tuple(b)) for part, (a, b) in parts.items())


@cache
def _equal_on(qubits: frozenset[int], first: tuple[Gate, ...], second: tuple[Gate, ...]) -> bool:
    if len(qubits) > MOST_QUBITS:
        raise ValueError(f"{len(qubits)} connected qubits are too many to simulate")
    bits = {qubit: 1 << place for place, qubit in enumerate(qubits)}
    chance = random.Random(0)
    start = [complex(chance.gauss(0, 1), chance.gauss(0, 1)) for _ in range(1 << len(qubits))]
    ends = []
    for gates in (first, second):
        state = start
        for gate in gates:
            controls = sum(bits[qubit] for qubit in gate.qubits[:-1])
            state = _apply(gate, controls, bits[gate.qubits[-1]], state)
        ends.append(state)
    size = math.hypot(*map(abs, ends[0])) / math.hypot(*map(abs, start))
    pairs = list(zip(*ends, strict=True))
    phase = cmath.exp(1j * cmath.phase(sum(a * b.conjugate() for a, b in pairs)))
    return all(abs(a - phase * b) < 1e-7 * size for a, b in pairs)


def _apply(gate: Gate, controls: int, bit: int, state: list[complex]) -> list[complex]:
    places = range(len(state))
    if gate.name == "rz":
        turn = cmath.exp(1j * gate.angle)
        return [state[i] * turn if i & bit else state[i] for i in places]
    if gate.name == "h":
        half = math.sqrt(0.5)
        return [(state[i ^ bit] + (-state[i] if i & bit else state[i])) * half for i in places]
    if gate.name == "reset":
        return [0 if i & bit else state[i] for i in places]
    return [state[i ^ bit] if i & controls == controls else state[i] for i in places]
