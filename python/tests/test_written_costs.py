"""A result is no worse than its input as that was written, and the report describes the files."""

import json
import re
from itertools import pairwise, permutations
from pathlib import Path
from random import Random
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
# The first has a library of its own. The second is two `cx` to the search, and one gate as written.
ROTATIONS = pytest.mark.parametrize("gate", ["rzz", "ryy"])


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


def test_a_free_layout_leaves_no_wide_gate_beside_rzz() -> None:
    write_circuit(
        "a.qasm",
        3,
        ["rzz(0.3) q[0],q[1]; rx(0.2) q; rzz(0.4) q[1],q[2];"] * 5 + ["ccx q[0],q[1],q[2];"],
    )
    write("line.map", [f"{a} {b}" for a, b in permutations([1, 2, 3], 2)])
    assert optimize(FREE)["after"]["two_qubit"] <= 16
    assert "ccx" not in Path("out/a.qasm").read_text()


def test_a_rerun_keeps_a_cheaper_route_of_rzz() -> None:
    random = Random(1)
    pairs = [random.sample(range(12), 2) for _ in range(30)]
    gates = [f"rzz(0.3) q[{a}],q[{b}]; rx(0.2) q[{a}]; rx(0.4) q[{b}];" * 8 for a, b in pairs]
    write_circuit("a.qasm", 12, gates)
    write_line_map("line.map", 12)
    counts = []
    for seed in range(5):
        run(f"optimize a.qasm --out out --tries 20 --seed {seed} {FREE}")
        counts.append(two_qubit_calls("out/a.qasm"))
    promise(counts == sorted(counts, reverse=True), counts)


def test_rzz_that_are_only_moved_show_no_gain() -> None:
    write_circuit("a.qasm", 3, ["ryy(0.3) q[0],q[1]; rx(0.2) q[1]; ryy(0.4) q[1],q[2];"])
    write("line.map", ["1 0", "2 1"])
    circuit = optimize(FREE)
    verdict = json.loads(run(f"verify a.qasm out/a.qasm out/a.proof --json {FREE}").stdout)
    for counts in circuit, verdict:
        assert [counts[it]["two_qubit"] for it in ["before", "layout", "after"]] == [2, 2, 2]


def test_rzz_that_are_only_moved_are_not_expanded() -> None:
    write_circuit("a.qasm", 3, ["rzz(0.3) q[0],q[2]; rx(0.2) q[2]; rzz(0.4) q[2],q[1];"])
    write("line.map", ["1 0", "2 1"])
    run(f"optimize a.qasm --out out --tries 0 {FREE}")
    run(f"verify a.qasm out/a.qasm out/a.proof {FREE}")
    counts = [reported("out")[0][it]["two_qubit"] for it in ["before", "layout", "after"]]
    promise(counts == [2, 2, 2], counts)


def test_a_free_layout_keeps_rzz_on_a_one_way_map() -> None:
    circuit = QuantumCircuit(3)
    circuit.rzz(0.3, 0, 2)
    circuit.rx(0.2, 2)
    circuit.rzz(0.3, 1, 2)
    result = regraft.qiskit.RegraftPass(coupling=[(0, 1), (1, 2)], layout="free", tries=300)(
        circuit
    )
    assert result.num_nonlocal_gates() == 2, result.count_ops()


@ROTATIONS
@pytest.mark.parametrize("needs_a_swap", [False, True])
def test_fetch_keeps_placed_rzz_with_its_inputs_too(gate: str, needs_a_swap: bool) -> None:
    more = [f"rx(0.3) q; {gate}(0.3) q[0],q[4];"] * needs_a_swap
    # In its own library, an `rzz` merges with the swap beside it.
    expected = 7 + (3 if gate == "rzz" else 4) * needs_a_swap
    write_circuit("a.qasm", 8, [f"{gate}(0.{a + 1}) q[{a}],q[{b}];" for a, b in CHAIN] + more)
    write_line_map("line.map", 8)
    cluster = "--cluster cluster/cluster.toml"
    run("cluster up --nodes 1 --threads 1 --dir cluster")
    try:
        done = run(f"optimize a.qasm --out out --time 10s --json {FREE} {cluster}")
        job = json.loads(done.stdout)["job"]
        for out, files in [("bare", ""), ("checked", "--inputs a.qasm --coupling line.map")]:
            run(f"fetch {job} --out {out} {files} {cluster}")
            assert two_qubit_calls(f"{out}/a.qasm") == expected
            run(f"verify a.qasm {out}/a.qasm {out}/a.proof {FREE}")
    finally:
        run("cluster down --dir cluster")


@pytest.mark.parametrize(("gate", "scale"), [("ryy", 1), ("rzz", 20), ("rzz", 1)])
def test_the_passes_keep_rzz_that_need_no_swap(gate: str, scale: int) -> None:
    # The angle of an `rzz` is folded into its range, at the price of one-qubit gates.
    is_folded = (gate, scale) == ("rzz", 1)
    line = [pair for at in range(8) for pair in [(at, at + 1), (at + 1, at)]]
    ours, theirs = QuantumCircuit(8), Circuit(8)
    for a, b in CHAIN:
        angle = (0.1 + a) / scale
        getattr(ours, gate)(angle, a, b)
        getattr(theirs, f"{gate[1:].upper()}Phase")(angle, a, b)
    result = regraft.qiskit.RegraftPass(tries=5_000, coupling=line, layout="free")(ours)
    steps = [it for it in result if not is_folded or len(it.qubits) > 1]
    assert [it.name for it in steps] == [gate] * 7
    assert all(tuple(result.find_bit(it).index for it in step.qubits) in line for step in steps)
    assert Operator.from_circuit(result) == Operator(QuantumCircuit(9).compose(ours))
    regraft.pytket.RegraftPass(tries=5_000, coupling=line, layout="free").apply(theirs)
    commands = [it for it in theirs.get_commands() if not is_folded or len(it.qubits) > 1]
    assert len(commands) == 7
    assert all(tuple(it.index[0] for it in step.qubits) in line for step in commands)


RING = [*CHAIN * 3, (0, 4)]


@pytest.mark.parametrize(
    ("gate", "rest"), [("rzz", "rx(0.3) q;"), ("rxx", "rz(0.3) q;"), ("rzz", "sx q; barrier q;")]
)
@pytest.mark.parametrize("is_one_way", [False, True])
def test_a_free_layout_adds_only_swaps_to_rzz(gate: str, rest: str, is_one_way: bool) -> None:
    chain = [f"{gate}(0.{a + 1}) q[{a}],q[{b}];" for a, b in CHAIN]
    last = [f"{gate}(0.3) q[0],q[4];", "measure q -> c;"]
    write_circuit("a.qasm", 8, ["creg c[8];", *[*chain, rest] * 3, *last])
    write_line_map("line.map", 8)
    if is_one_way:
        # One of the line's two ends is against its three gates, which are then turned.
        write("line.map", sorted({*Path("line.map").read_text().splitlines()} - {"0 1", "7 6"}))
    circuit = optimize(FREE)
    calls = len(re.findall(r"^\S+ q\[\d\],q\[\d\];", Path("out/a.qasm").read_text(), re.MULTILINE))
    assert calls <= 22 + 3 + 3 * is_one_way
    verdict = json.loads(run(f"verify a.qasm out/a.qasm out/a.proof --json {FREE}").stdout)
    assert (verdict["layout"], None) == (circuit["layout"], circuit["unchanged"])
    assert verdict["after"]["two_qubit"] == circuit["after"]["two_qubit"] == calls
    assert verdict["after"]["gates"] == circuit["after"]["gates"]


def write_a_ring_with_an_early_measurement(first: str) -> None:
    gates = [f"rzz(0.{a + 1}) q[{a}],q[{b}]; rx(0.3) q[{a}];" for a, b in RING]
    gates.insert(-1, " ".join(f"measure q[{it}] -> c[{it}];" for it in [1, 2, 3, 5, 6, 7]))
    write_circuit("a.qasm", 8, ["creg c[8];", first, *gates])
    write_line_map("line.map", 8)


def test_no_swap_among_rzz_follows_a_last_measurement() -> None:
    write_a_ring_with_an_early_measurement("h q;")
    assert optimize(FREE)["after"]["two_qubit"] <= 22 + 3
    assert "],q[" not in Path("out/a.qasm").read_text().partition("measure")[2]
    run(f"verify a.qasm out/a.qasm out/a.proof {FREE}")


@known_issue
def test_known_issue_rzz_beside_a_swap_and_an_early_measurement_are_doubled() -> None:
    write_a_ring_with_an_early_measurement("swap q[0],q[2]; h q;")
    gates = optimize(FREE)["after"]["two_qubit"]
    promise(gates <= 3 + 22 + 3, gates)


def test_the_passes_add_only_swaps_to_rzz() -> None:
    line = [pair for at in range(7) for pair in [(at, at + 1), (at + 1, at)]]
    ours, theirs = QuantumCircuit(8), Circuit(8)
    for a, b in RING:
        ours.rzz(0.1 + a, a, b)
        ours.rx(0.3, [a, b])
        theirs.ZZPhase(0.1 + a, a, b).Rx(0.3, a).Rx(0.3, b)
    result = regraft.qiskit.RegraftPass(tries=20_000, coupling=line, layout="free")(ours)
    assert result.num_nonlocal_gates() <= 22 + 3
    assert Operator.from_circuit(result) == Operator(ours)
    regraft.pytket.RegraftPass(tries=20_000, coupling=line, layout="free").apply(theirs)
    assert theirs.n_2qb_gates() <= 22 + 3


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
    write_circuit("a.qasm", 7, [f"ryy(0.{at}1) q[{at}],q[{at + 1}];" for at in range(6)])
    circuit = optimize()
    assert circuit["unchanged"]
    assert two_qubit_calls("out/a.qasm") == 6
    verdict = json.loads(run("verify a.qasm out/a.qasm out/a.proof --json").stdout)
    for when in ("before", "after"):
        assert [circuit[when][it] for it in ("two_qubit", "gates", "depth")] == [6, 6, 6]
        assert verdict[when] == {"two_qubit": 6, "gates": 6}


def test_compare_counts_an_unchanged_result_as_its_file_has_it() -> None:
    write_circuit("a.qasm", 2, ["ryy(0.1) q[0],q[1];"] * 3)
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
