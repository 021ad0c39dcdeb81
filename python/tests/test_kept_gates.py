"""Seeded circuits that cross `--keep-gates` with versions, libraries, pieces and `--from`."""

import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal

import cirq
import numpy as np
import pytest
from command_line import reported, run, write
from pytket import Circuit, OpType
from qiskit import QuantumCircuit, qasm3
from qiskit.quantum_info import Operator

import regraft.cirq
import regraft.pytket
import regraft.qiskit
from regraft._exchange import PassOptions

CCZ = "gate ccz a,b,c { h c; ccx a,b,c; h c; }"
OWN = "gate own a,b,c { cx a,b; ccx c,b,a; t c; }"
HEADS = {
    "two": ['OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[5];', CCZ, OWN],
    "three": ['OPENQASM 3.0;\ninclude "stdgates.inc";\nqubit[5] q;', CCZ, OWN],
}
WIDE = {"two": [], "three": ["inv @ ccx", "inv @ own", "ctrl(2) @ z", "negctrl @ cx"]}


def calls(dice: random.Random, version: str) -> Iterator[str]:
    for gate in ["ccx", "ccz", "cswap", "own", *WIDE[version]] * 4:
        a, b, c = (f"q[{at}]" for at in dice.sample(range(5), 3))
        yield f"cx {a},{b}; {gate} {a},{b},{c}; cx {a},{b}; t {a}; cx {a},{b}; h {c};"


def load(path: Path) -> QuantumCircuit:
    is_two = path.stem == "two"
    return QuantumCircuit.from_qasm_file(path) if is_two else qasm3.load(str(path))


@pytest.mark.parametrize(
    ("kept", "options"),
    [
        ("ccx,ccz,cswap", ""),
        ("ccx,ccz,cswap", "--rules rz-sx-x-ecr --max-whole 200"),
        ("ccx", "--rules rz-rx-rzz"),
        ("ccz,cswap", "--rules rz-sx-x-cz"),
    ],
)
def test_results_equal_their_inputs_and_keep_the_gates(
    kept: str, options: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    dice = random.Random(kept + options)
    for version, head in HEADS.items():
        write(f"in/{version}.qasm", [*head, *calls(dice, version)])
    run(f"optimize in --out night --tries 2k --keep-gates {kept} {options}")
    run(f"optimize in --out out --tries 20k --keep-gates {kept} {options} --from night")
    run("verify in out")

    assert len(reported("out")) == len(HEADS)
    for circuit in reported("out"):
        source, result = (load(Path(it, circuit["name"])) for it in ("in", "out"))
        assert Operator(result).equiv(Operator(source))
        assert circuit["after"]["two_qubit"] < circuit["before"]["two_qubit"]
        counts = result.count_ops()
        assert all(counts[name] >= 4 for name in kept.split(","))


def toffolis(kind: type[QuantumCircuit] | type[Circuit], *names: str) -> Any:  # noqa: ANN401
    """Each of `names` is a method of the circuit: a `cx`, a `ccx` and a `cswap`."""
    circuit = kind(4)
    cx, ccx, cswap = (getattr(circuit, name) for name in names)
    for wide, on in [(ccx, (0, 1, 2)), (cswap, (3, 0, 1)), (ccx, (2, 3, 0))]:
        wide(*on)
        for _ in range(3):
            cx(1, 3)
    return circuit


@pytest.mark.parametrize("layout", ["keep", "free"])
@pytest.mark.parametrize("kept", ["ccx,cswap", ("cswap", "ccz")])
def test_the_passes_keep_the_gates_and_the_phase(
    kept: str | tuple[str, str], layout: Literal["keep", "free"]
) -> None:
    options = PassOptions(tries=20_000, keep_gates=kept, layout=layout)
    is_ccx = isinstance(kept, str)
    circuit = toffolis(QuantumCircuit, "cx", "ccx", "cswap")
    result = regraft.qiskit.RegraftPass(**options)(circuit)
    counts = result.count_ops()
    assert [counts[it] for it in ("ccx" if is_ccx else "ccz", "cswap", "cx")] == [2, 1, 3]
    assert Operator.from_circuit(result) == Operator(circuit)

    other = toffolis(Circuit, "CX", "CCX", "CSWAP")
    smaller = regraft.pytket.optimize(other, **options)
    kinds = (OpType.CCX if is_ccx else OpType.CnZ, OpType.CSWAP, OpType.CX)
    assert [*map(smaller.n_gates_of_type, kinds)] == [2, 1, 3]
    assert np.allclose(smaller.get_unitary(), other.get_unitary())


def test_a_block_keeps_the_gates() -> None:
    circuit = QuantumCircuit(4)
    circuit.for_loop(range(2), None, toffolis(QuantumCircuit, "cx", "ccx", "cswap"), range(4), [])
    result = regraft.qiskit.RegraftPass(tries=20_000, keep_gates=iter(["ccx", "cswap"]))(circuit)
    (before,), (after,) = (it.data[0].operation.blocks for it in (circuit, result))
    assert after.count_ops() == {"ccx": 2, "cswap": 1, "cx": 3}
    assert Operator(after) == Operator(before)


def test_cirq_keeps_the_gates() -> None:
    a, b, c = cirq.LineQubit.range(3)
    circuit = cirq.Circuit([gate(a, b, c), [cirq.CX(a, c)] * 3] for gate in (cirq.CCX, cirq.CCZ))
    result = regraft.cirq.optimize(circuit, tries=20_000, keep_gates=["ccx", "ccz"])
    wide = [it.gate for it in result.all_operations() if len(it.qubits) > 1]
    assert wide == [cirq.CCX, cirq.CX, cirq.CCZ, cirq.CX]
    assert np.allclose(result.unitary(), circuit.unitary())


@pytest.mark.parametrize(
    ("options", "words"),
    [
        (PassOptions(keep_gates=["cx"]), "`cx` is no gate that can be kept"),
        (
            PassOptions(keep_gates="ccx", layout="free", coupling=[(0, 1), (1, 2), (2, 3)]),
            "more than two qubits",
        ),
    ],
)
def test_a_pass_refuses_what_it_cannot_keep(options: PassOptions, words: str) -> None:
    circuit = toffolis(QuantumCircuit, "cx", "ccx", "cswap")
    with pytest.raises(regraft.RegraftError, match=words):
        regraft.qiskit.RegraftPass(**options | {"tries": 1000})(circuit)
