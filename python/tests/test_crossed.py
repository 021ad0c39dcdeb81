"""Seeded files that cross dialects, fences, libraries, maps, layouts and reruns.

Other tools read each input and its result. Of regraft's report, only the layout is believed.
Set `REGRAFT_CROSSED_SEEDS` for more seeds than six, which have each map with each layout.
"""

import os
import random
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from command_line import reported, run, write
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import ControlFlowOp, Gate
from qiskit.quantum_info import Operator, random_unitary
from readers import READERS, Meaning, verdicts

QUBITS = 4
SEEDS = range(int(os.environ.get("REGRAFT_CROSSED_SEEDS", "6")))
LIBRARIES = ["auto", "auto", "h-x-rz-cx", "rz-sx-x-cz", "rz-sx-x-ecr", "rz-sx-x-cx", "rz-rx-cz"]
LINE = [(at, at + 1) for at in range(QUBITS - 1)]
MAPS = {"none": [], "two-way": LINE + [(b, a) for a, b in LINE], "one-way": LINE}
# Each of these counts as one two-qubit gate, and the others as the `cx` that they come to.
COSTS = dict.fromkeys(["cx", "CX", "cnot", "cz", "cy", "ecr", "rzz", "zz", "RZZ", "ZZ"], 1)
COSTS |= {"crz": 2, "cp": 2, "cu1": 2, "swap": 3}


@dataclass(frozen=True)
class Dialect:
    """In a gate or a fence, `{a}` and `{b}` stand for qubits and `{t}` for an angle."""

    head: str
    one: str
    two: str
    fences: list[str]
    end: str


TWO = f"qreg q[{QUBITS}];\ncreg c[{QUBITS}];\ncreg m[1];"
THREE = f"qubit[{QUBITS}] q;\nbit[{QUBITS}] c;"
FENCES_2 = ["barrier {a},{b};", "reset {a};", "measure {a} -> m[0];", "if(m==1) {one} {a};"]
FENCES_3 = ["barrier {a},{b};", "reset {a};", "m[0] = measure {a};", "if (m[0]) {{ {one} {a}; }}"]
DIALECTS = {
    "qelib": Dialect(
        f'OPENQASM 2.0;\ninclude "qelib1.inc";\n{TWO}',
        "h x t s rz({t}) u3({t},0.2,0.4)",
        "cx cx cz swap crz({t}) rzz({t})",
        FENCES_2,
        "measure q -> c;",
    ),
    "device": Dialect(
        f'OPENQASM 2.0;\ninclude "qelib1.inc";\n{TWO}',
        "sx x rz({t})",
        "cz",
        FENCES_2,
        "measure q -> c;",
    ),
    "rx-device": Dialect(
        f'OPENQASM 2.0;\ninclude "qelib1.inc";\n{TWO}',
        "rx(pi/2) rx(pi) rz({t})",
        "cz",
        FENCES_2,
        "measure q -> c;",
    ),
    "shared": Dialect(f"OPENQASM 2.0;\n{TWO}", "h t ry({t})", "cz cy swap", [], ""),
    "built-in": Dialect(
        f"OPENQASM 2.0;\n{TWO}", "U({t},0,pi) U(0,0,{t})", "CX", FENCES_2, "measure q -> c;"
    ),
    "quantinuum": Dialect(
        f'OPENQASM 2.0;\ninclude "hqslib1.inc";\n{TWO}',
        "h Rz({t}) U1q({t},0.5)",
        "cx cx ZZ RZZ({t}) cp({t})",
        FENCES_2,
        "measure q -> c;",
    ),
    "stdgates": Dialect(
        f'OPENQASM 3.0;\ninclude "stdgates.inc";\n{THREE}\nbit[1] m;',
        "h sx t ry({t}) p({t})",
        "cx cx cy swap cp({t})",
        FENCES_3,
        "c = measure q;",
    ),
    "pennylane": Dialect(
        f"OPENQASM 3.0;\n{THREE}",
        "h x s rx({t})",
        "cx cx cz",
        ["c = measure q;", "reset q;"],
        "c = measure q;",
    ),
    "braket": Dialect(
        f"OPENQASM 3.0;\n{THREE}", "h v ti ry({t})", "cnot cnot cz zz({t})", [], "c = measure q;"
    ),
}


def circuit_in(dialect: Dialect, dice: random.Random, *, is_routed: bool) -> Iterator[str]:
    def gate(names: str) -> str:
        return dice.choice(names.split()).format(t=dice.choice(["0.3", "1.1", "pi/4", "pi/2"]))

    yield dialect.head
    yield from (f"{gate(dialect.one)} q[{at}];" for at in range(QUBITS))
    for _ in range(dice.randrange(6, 16)):
        pair = dice.choice(LINE) if is_routed else dice.sample(range(QUBITS), 2)
        a, b = (f"q[{it}]" for it in pair)
        yield from [f"{gate(dialect.two)} {a},{b};"] * dice.choice([1, 1, 2])
        yield f"{gate(dialect.one)} {dice.choice([a, b])};"
        if dialect.fences and dice.random() < 0.2:
            yield dice.choice(dialect.fences).format(a=a, b=b, one=gate(dialect.one))
    yield dialect.end


def with_fences(text: str) -> Meaning:
    """Qiskit's reading, with a wire for each bit, and a matrix for each kind of fence."""
    circuit = (qasm3.loads if "OPENQASM 3" in text else QuantumCircuit.from_qasm_str)(text)
    gates: list[tuple[Any, list[Any]]] = []
    for it in circuit.data:
        qubits = [circuit.find_bit(qubit).index for qubit in it.qubits]
        bits = [-1 - circuit.find_bit(bit).index for bit in it.clbits]
        if isinstance(it.operation, Gate):
            gates.append((Operator(it.operation).data, qubits[::-1]))
        elif isinstance(it.operation, ControlFlowOp):
            # OpenQASM 2 cannot keep the phase of a branch.
            body = Operator(it.operation.blocks[0].data[0].operation).data
            body = body / next(entry / abs(entry) for entry in body.flat if abs(entry) > 0.1)
            gates.append(
                (
                    np.kron(np.diag([1, 0]), np.eye(2)) + np.kron(np.diag([0, 1]), body),
                    bits + qubits,
                )
            )
        else:
            matrix = random_unitary(2 << len(bits), seed=len(it.name)).data
            gates += [(matrix, [qubit, *bits]) for qubit in qubits]
    return Meaning([*range(-circuit.num_clbits, QUBITS)], gates)


def numbered(meaning: Meaning) -> Meaning:
    """With each qubit as its index."""

    def index(qubit: object) -> int:
        return int(re.findall(r"-?\d+", str(qubit))[-1])

    qubits = sorted({*map(index, meaning.qubits), *range(QUBITS)})
    return Meaning(qubits, [(matrix, [*map(index, on)]) for matrix, on in meaning.gates])


def assert_equal(before: Meaning, after: Meaning, layout: dict[str, list[int]] | None) -> None:
    bits = [it for it in before.qubits if it < 0]
    start, end = (layout["initial"], layout["final"]) if layout else [[*range(QUBITS)]] * 2
    moved = after.image(bits + start).transpose([(bits + start).index(it) for it in bits + end])
    assert abs(np.vdot(before.image(before.qubits), moved)) == pytest.approx(1)


def two_qubit_calls(text: str) -> list[tuple[str, int, int]]:
    found = re.findall(r"^(\w+)\S* q\[(\d+)\],q\[(\d+)\];", text, re.MULTILINE)
    return [(name, int(a), int(b)) for name, a, b in found if name != "barrier"]


def cost(text: str) -> int:
    return sum(COSTS[name] for name, *_ in two_qubit_calls(text))


def judge(source: str, result: str, layout: dict[str, list[int]] | None) -> None:
    found = verdicts(source, result)
    assert found
    # PennyLane has no `ecr`, and misplaces a defined gate on the qubits of a register.
    if "gate ecr" in result:
        found.pop("pennylane", None)
    if layout is None:
        assert set(found.values()) <= {"same"}, found
    for name in found if layout else ():
        # PennyLane measures only whole registers, which a layout takes apart.
        if name != "pennylane":
            assert_equal(numbered(READERS[name](source)), numbered(READERS[name](result)), layout)
    if ("qiskit-2" in found and "hqslib1" not in source) or "qiskit-3" in found:
        assert_equal(with_fences(source), with_fences(result), layout)


@pytest.mark.parametrize("seed", SEEDS)
def test_results_mean_the_same_to_other_tools_and_fit_their_map(
    seed: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    dice = random.Random(seed)
    pairs, library = [*MAPS.values()][seed % 3], dice.choice(LIBRARIES)
    is_free = seed // 3 % 2 == 1
    for name, dialect in DIALECTS.items():
        write(
            f"in/{name}.qasm", [*circuit_in(dialect, dice, is_routed=bool(pairs) and not is_free)]
        )
    write("map", [f"{a} {b}" for a, b in pairs])
    terms = f"--coupling {'map' if pairs else 'auto'} --layout {'free' if is_free else 'keep'}"
    # An earlier run on other terms has left its results in the folder, or in another to carry from.
    earlier = dice.choice(["out", "night"])
    run(f"optimize in --out {earlier} --tries 20k --coupling all --rules {dice.choice(LIBRARIES)}")
    carrying = "--from night" * (earlier == "night")
    run(f"optimize in --out out --tries 20k --syndromes free --rules {library} {terms} {carrying}")

    assert len(reported("out")) == len(DIALECTS)
    for circuit in reported("out"):
        files = [Path(folder, circuit["name"]) for folder in ("in", "out")]
        source, result = (it.read_text() for it in files)
        print(source, result, sep="\n")
        judge(source, result, circuit["layout"])
        run(f"verify {files[0]} {files[1]} {files[1].with_suffix('.proof')} {terms}")
        for name, a, b in two_qubit_calls(result) if pairs else ():
            is_symmetric = name not in ("cx", "CX", "cnot", "cy", "ecr", "crz")
            assert (a, b) in pairs or (is_symmetric and (b, a) in pairs)
        if library == "auto" and not (is_free and pairs):
            assert cost(result) <= cost(source)
