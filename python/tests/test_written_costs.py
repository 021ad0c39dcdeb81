"""A result is no worse than its input as that was written, and the report describes the files."""

import json
import re
from itertools import pairwise
from pathlib import Path
from typing import Any

import pytest
from command_line import known_issue, promise, reported, run, write, write_circuit, write_line_map
from pytket import Circuit
from pytket.qasm.qasm import circuit_to_qasm_str
from qiskit import QuantumCircuit
from qiskit.quantum_info import Operator

import regraft.pytket
import regraft.qiskit

FREE = "--coupling line.map --layout free"


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def optimize(options: str = "") -> dict[str, Any]:
    run(f"optimize a.qasm --out out --force --tries 50k {options}")
    [circuit] = reported("out")
    return circuit


def two_qubit_calls(name: str) -> int:
    return len(re.findall(r"q\[\d+\], ?q\[\d+\];", Path(name).read_text()))


def promise_no_more_calls(before: int) -> None:
    after = two_qubit_calls("out/a.qasm")
    assert two_qubit_calls("a.qasm") == before
    assert after
    promise(after <= before, f"{before} two-qubit gates became {after}")


@pytest.mark.parametrize(
    ("gate", "angles"),
    [
        ("ISWAPMax", 0),
        ("PhasedISWAP", 2),
        ("ESWAP", 1),
        ("TK2", 3),
        ("YYPhase", 1),
    ],
)
def test_pytkets_native_gates_count_as_one_each(gate: str, angles: int) -> None:
    circuit = Circuit(10)
    for at in range(9):
        getattr(circuit.Rx(0.3, at), gate)(*[0.3, 0.2, 0.1][:angles], at, at + 1)
    write("a.qasm", [circuit_to_qasm_str(circuit)])
    optimize()
    promise_no_more_calls(9)


def test_an_unchanged_result_keeps_its_gates_if_a_gate_from_u_is_inverted() -> None:
    gates = ["gate h a { U(pi/2,0,pi) a; }", "gate rzz(t) a,b { cx a,b; rz(t) b; cx a,b; }"]
    chain = [f"rzz(0.{at}1) q[{at}],q[{at + 1}];" for at in range(6)]
    write("a.qasm", ["OPENQASM 3.0;", *gates, "qubit[7] q;", "h q[0];", *chain, "inv @ h q[0];"])
    assert optimize()["unchanged"]
    promise_no_more_calls(6)
    run("verify a.qasm out/a.qasm out/a.proof")


CHAIN = list(pairwise([0, 2, 4, 6, 1, 3, 5, 7]))


@pytest.mark.parametrize("rest", ["rx(0.3) q;", "sx q; barrier q[1]; reset q[2];"])
@pytest.mark.parametrize("is_one_way", [False, True])
def test_a_free_layout_keeps_rzz_that_need_no_swap(rest: str, is_one_way: bool) -> None:
    chain = [f"rzz(0.{a + 1}) q[{a}],q[{b}];" for a, b in CHAIN]
    write_circuit("a.qasm", 8, ["creg c[8];", *[*chain, rest] * 3, "measure q -> c;"])
    write_line_map("line.map", 10)
    if is_one_way:
        write("line.map", [f"{at + 1} {at}" for at in range(9)])
    circuit = optimize(f"{FREE} --syndromes free")
    promise_no_more_calls(21)
    verdict = json.loads(run(f"verify a.qasm out/a.qasm out/a.proof --json {FREE}").stdout)
    assert verdict["layout"]["initial"] == circuit["layout"]["initial"]
    assert verdict["after"]["two_qubit"] == circuit["after"]["two_qubit"] == 21


def test_fetch_keeps_placed_rzz_with_its_inputs_too() -> None:
    write_circuit("a.qasm", 8, [f"rzz(0.{a + 1}) q[{a}],q[{b}];" for a, b in CHAIN])
    write_line_map("line.map", 8)
    cluster = "--cluster cluster/cluster.toml"
    run("cluster up --nodes 1 --threads 1 --dir cluster")
    try:
        done = run(f"optimize a.qasm --out out --time 10s --json {FREE} {cluster}")
        job = json.loads(done.stdout)["job"]
        for out, files in [("bare", ""), ("checked", "--inputs a.qasm --coupling line.map")]:
            run(f"fetch {job} --out {out} {files} {cluster}")
            assert two_qubit_calls(f"{out}/a.qasm") == 7
    finally:
        run("cluster down --dir cluster")


def test_the_passes_keep_rzz_that_need_no_swap() -> None:
    line = [pair for at in range(8) for pair in [(at, at + 1), (at + 1, at)]]
    ours, theirs = QuantumCircuit(8), Circuit(8)
    for a, b in CHAIN:
        ours.rzz(0.1 + a, a, b)
        theirs.ZZPhase(0.1 + a, a, b)
    result = regraft.qiskit.RegraftPass(tries=5_000, coupling=line, layout="free")(ours)
    assert result.count_ops() == {"rzz": 7}
    assert all(tuple(result.find_bit(it).index for it in step.qubits) in line for step in result)
    assert Operator.from_circuit(result) == Operator(QuantumCircuit(9).compose(ours))
    regraft.pytket.RegraftPass(tries=5_000, coupling=line, layout="free").apply(theirs)
    assert theirs.n_gates == 7
    assert all(tuple(it.index[0] for it in step.qubits) in line for step in theirs.get_commands())


@known_issue
def test_known_issue_a_free_layout_doubles_rzz_that_need_a_swap() -> None:
    chain = [f"rzz(0.{a + 1}) q[{a}],q[{b}];" for a, b in CHAIN]
    write_circuit("a.qasm", 8, [*[*chain, "rx(0.3) q;"] * 3, "rzz(0.3) q[0],q[4];"])
    write_line_map("line.map", 8)
    optimize(FREE)
    promise(two_qubit_calls("out/a.qasm") <= 22 + 3, "one swap would do")


def test_the_t_count_does_not_rise_if_a_library_defines_h_with_t() -> None:
    def h(wire: int) -> str:
        return f"t {wire}; t {wire}; sx {wire}; t {wire}; t {wire}"

    gates = ["gate cz cost 1", "gate sx cost 0", "gate t cost 0", "gate rz cost 0"]
    definitions = [f"h = {h(0)}", "x = sx 0; sx 0", f"cx = {h(1)}; cz 0 1; {h(1)}"]
    rule = "cz 0 1; cz 0 1 -> nothing"
    write("own.base", ["regraft-rules 1", *gates, *(f"define {it}" for it in definitions), rule])
    run("rules complete own.base --out own.rules")
    step = "sx q[1]; rz(0.3) q[1]; cz q[1],q[2]; sx q[2]; rz(0.4) q[2];"
    write_circuit("a.qasm", 3, ["cz q[0],q[1];"] * 2 + [step] * 3)
    after = optimize("--rules own.rules --coupling all")["after"]
    promise(after["t"] == 0 and "\nt " not in Path("out/a.qasm").read_text(), after)
    run("verify a.qasm out/a.qasm out/a.proof --rules own.rules")


def test_a_routed_circuit_is_not_moved_for_no_gain() -> None:
    gates = ["h q[4];", "cx q[4],q[5];", *["cx q[5],q[6];"] * 2, "rz(0.3) q[5];", "cx q[5],q[6];"]
    write_circuit("a.qasm", 10, gates)
    write_line_map("line.map", 10)
    kept, free = optimize("--coupling line.map"), optimize(FREE)
    stays = not free["layout"] or free["layout"]["initial"][4:7] == [4, 5, 6]
    promise(stays or free["after"]["two_qubit"] < kept["after"]["two_qubit"], free["layout"])


def test_a_placed_input_is_reported_with_its_new_pairs() -> None:
    gates = ["ecr q[0],q[4];", "rz(0.3) q[4];", "ecr q[4],q[2];", "ecr q[2],q[3];"]
    write_circuit("a.qasm", 5, ["gate ecr a,b { s a; sx b; cx a,b; x a; }", *gates])
    write_line_map("line.map", 5)
    said = optimize(FREE)["new_qubit_pairs"]
    verdict = json.loads(run(f"verify a.qasm out/a.qasm out/a.proof --json {FREE}").stdout)
    assert verdict["new_qubit_pairs"]
    promise(said == verdict["new_qubit_pairs"], said)


def test_an_unchanged_result_is_counted_in_its_own_gates() -> None:
    write_circuit("a.qasm", 7, [f"rzz(0.{at}1) q[{at}],q[{at + 1}];" for at in range(6)])
    circuit = optimize()
    assert circuit["unchanged"]
    assert two_qubit_calls("out/a.qasm") == 6
    verdict = json.loads(run("verify a.qasm out/a.qasm out/a.proof --json").stdout)
    for when in ("before", "after"):
        assert [circuit[when][it] for it in ("two_qubit", "gates", "depth")] == [6, 6, 6]
        assert verdict[when] == {"two_qubit": 6, "gates": 6}


def test_compare_counts_an_unchanged_result_as_its_file_has_it() -> None:
    write_circuit("a.qasm", 2, ["rzz(0.1) q[0],q[1];"] * 3)
    run("optimize a.qasm --out old --tries 50k")
    run("optimize a.qasm --out new --tries 0")
    assert [two_qubit_calls(f"{it}/a.qasm") for it in ("old", "new")] == [2, 3]
    assert run("compare old new", check=False).stdout.startswith("worse    a.qasm: 2 -> 3\n")


def test_carried_gain_is_neither_saved_nor_redone() -> None:
    write_circuit("a.qasm", 2, ["cx q[0],q[1];"] * 200)
    optimize()
    run("optimize a.qasm --out again --from out --time 1m --threads 1")
    [circuit] = reported("again")
    assert circuit["carried"] == 200
    promise(not any(circuit["gain"].values()), circuit["gain"])
