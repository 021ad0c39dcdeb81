"""Known issues of formulas, and of angles that are far too large."""

import math
import re
from pathlib import Path

import pytest
from command_line import promise, run, unsteady_issue, write, write_circuit

pytestmark = pytest.mark.usefixtures("empty_folder")

STANDARD = ["OPENQASM 3.0;", 'include "stdgates.inc";']
OPTIMIZE = "optimize a.qasm --out out --threads 1 --tries 1000"
PAIR = ["cx q[0],q[1];"] * 2


def result() -> str:
    run(OPTIMIZE)
    return Path("out/a.qasm").read_text()


def written_angles(**values: float) -> list[float]:
    """Those of the result's `rz` and `t`, as a reader computes them."""
    text, names = result(), {**vars(math), **values}
    angles = [float(eval(it, names)) for it in re.findall(r"^rz\((.*)\) ", text, re.MULTILINE)]
    return angles + [math.pi / 4] * text.count("\nt ")


def same_turn(angles: list[float], others: list[float]) -> bool:
    first, second = (
        math.prod(complex(math.cos(a), math.sin(a)) for a in it) for it in (angles, others)
    )
    return abs(first - second) < 1e-6


@unsteady_issue
def test_known_issue_a_huge_product_is_written_in_another_order() -> None:
    write_circuit("a.qasm", 2, ["rz(1e17/3*sqrt(2)) q[0];", *PAIR])
    angles = written_angles()
    promise(same_turn(angles, [1e17 / 3 * math.sqrt(2)]), angles)


@unsteady_issue
def test_known_issue_a_huge_formula_with_no_sample_value_swallows_its_neighbour() -> None:
    gates = ["rz(1e17*log(-b-1)) q[0];", "t q[0];", *PAIR]
    write("a.qasm", [*STANDARD, "input float b;", "qubit[2] q;", *gates])
    angles = written_angles(b=-4)
    promise(same_turn(angles, [1e17 * math.log(3), math.pi / 4]), angles)


@unsteady_issue
def test_known_issue_the_definition_of_a_kept_cu_adds_to_its_huge_angle() -> None:
    qasm2 = pytest.importorskip("qiskit.qasm2")
    from qiskit.circuit.library import CUGate
    from qiskit.quantum_info import Operator

    write_circuit("a.qasm", 2, ["cu(0.5,1e17,0.3,0.2) q[0],q[1];", *PAIR])
    read = abs(Operator(qasm2.loads(result())).data.trace())
    meant = abs(Operator(CUGate(0.5, 1e17, 0.3, 0.2)).data.trace())
    promise(read == pytest.approx(meant), (read, meant))


@unsteady_issue
def test_known_issue_an_own_gate_subtracts_huge_arguments_exactly() -> None:
    first, second = 1234567890123456700, 1234567890123456500
    gates = ["gate g(a,b) x { rz(a-b) x; }", f"g({first}.0,{second}.0) q[0];", *PAIR]
    write_circuit("a.qasm", 2, gates)
    angles = written_angles()
    promise(not angles or same_turn(angles, [float(first) - float(second)]), angles)
