"""Seeded circuits that cross `--keep-gates` with versions, libraries, pieces and `--from`."""

import random
from collections.abc import Iterator
from pathlib import Path

import pytest
from command_line import reported, run, write
from qiskit import QuantumCircuit, qasm3
from qiskit.quantum_info import Operator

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
