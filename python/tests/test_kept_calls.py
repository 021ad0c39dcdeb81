"""Calls that stay as they were written are counted and routed all the same."""

import json
import re
from pathlib import Path
from typing import Any

import pytest
from command_line import known_issue, promise, reported, run, write, write_line_map
from qiskit import QuantumCircuit
from qiskit.circuit.library import PermutationGate
from qiskit.quantum_info import Operator

import regraft

QUANTINUUM = ["OPENQASM 2.0;", 'include "hqslib1.inc";', "qreg q[4];"]
VERIFY = "verify a.qasm out/a.qasm out/a.proof --json"
CALLS = {
    "cp(0.1) q[0],q[3];": 2,
    "cu(0.1,0.2,0.3,0.4) q[0],q[3];": 2,
    "rccx q[0],q[1],q[3];": 3,
    "rc3x q[0],q[1],q[2],q[3];": 6,
}


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize(("call", "cx"), CALLS.items())
def test_a_kept_call_counts_as_it_lowers(call: str, cx: int) -> None:
    write("a.qasm", [*QUANTINUUM, *[call, "t q[0];"] * 10, *["cx q[1],q[2];"] * 2])
    run("optimize a.qasm --out out --tries 2000")
    for counts in [*reported("out"), json.loads(run(VERIFY).stdout)]:
        assert [counts[it]["two_qubit"] for it in ["before", "after"]] == [10 * cx + 2, 10 * cx]


def load(name: str) -> QuantumCircuit:
    return QuantumCircuit.from_qasm_str(Path(name).read_text().replace("hqslib1", "qelib1"))


@pytest.mark.parametrize("rules", ["auto", "rz-sx-x-cz"])
@pytest.mark.parametrize("call", CALLS)
def test_a_kept_call_is_routed(call: str, rules: str) -> None:
    write("a.qasm", [*QUANTINUUM, call])
    write_line_map("line.map", 4)
    terms = f"--coupling line.map --layout free --rules {rules}"
    for _ in range(2):
        run(f"optimize a.qasm --out out --tries 500 {terms}")
    assert not list(Path("out").glob("*unproved*"))
    layout = json.loads(run(f"{VERIFY} {terms}").stdout)["layout"]
    whole = QuantumCircuit(4)
    whole.append(PermutationGate(layout["initial"]).inverse(), range(4))
    whole.compose(load("out/a.qasm"), inplace=True)
    whole.append(PermutationGate(layout["final"]), range(4))
    assert Operator(whole).equiv(load("a.qasm"))
    text = Path("out/a.qasm").read_text()
    assert {abs(int(a) - int(b)) for a, b in re.findall(r"q\[(\d)\],q\[(\d)\]", text)} == {1}
    assert (f"\n{call[:3]}" in text) == (CALLS[call] == 2)


def placed(gates: list[str]) -> dict[str, Any]:
    write("a.qasm", [*QUANTINUUM, *gates])
    write_line_map("line.map", 4)
    run("optimize a.qasm --out out --force --tries 500 --coupling line.map --layout free")
    return reported("out")[0]


@known_issue
def test_known_issue_rzz_beside_a_lowered_rccx_are_doubled() -> None:
    chain = [f"RZZ(0.3) q[{at}],q[{at + 1}]; rx(0.2) q;" for at in range(3)] * 10
    relative, full = (
        placed([*chain, f"{gate} q[0],q[1],q[2];"])["after"]["two_qubit"]
        for gate in ("rccx", "ccx")
    )
    promise(relative <= full, (relative, full))


def test_a_layouts_count_has_the_kept_calls() -> None:
    first = placed(["cp(0.1) q[0],q[3];"])
    terms = "--coupling line.map --layout free"
    run(f"optimize a.qasm --out out --tries 500 {terms}")
    for counts in [first, *reported("out"), json.loads(run(f"{VERIFY} {terms}").stdout)]:
        assert counts["layout"]["two_qubit"] == counts["after"]["two_qubit"] == 2


ECR = "gate ecr a,b { U(0,0,pi/2) a; U(pi/2,-pi/2,pi/2) b; CX a,b; U(pi,0,pi) a; }"


def test_an_own_rz_in_a_condition_gets_a_result_beside_an_own_ecr() -> None:
    gates = ["rz(0.2) q[0];", *["ecr q[0],q[1];"] * 3, "if(c==1) rz(0.3) q[1];"]
    head = ["OPENQASM 2.0; gate rz(t) a { U(0,0,t) a; }", ECR, "qreg q[2]; creg c[2];"]
    write("a.qasm", head + gates)
    run("optimize a.qasm --out out --tries 2000")
    assert json.loads(run(VERIFY).stdout)["after"]["two_qubit"] == 1


def test_an_own_rz_in_a_condition_gets_a_result(tmp_path: Path) -> None:
    (file := tmp_path / "a.qasm").write_text(
        "OPENQASM 2.0; gate rz(t) a { U(0,0,pi*t) a; } qreg q[2]; creg c[1];"
        "CX q[0],q[1]; CX q[0],q[1]; U(0.1,0.5,0.2) q[0]; CX q[0],q[1]; if(c==1) rz(0.3) q[1];"
    )
    assert regraft.optimize(file, tmp_path / "out", tries=500).circuits
