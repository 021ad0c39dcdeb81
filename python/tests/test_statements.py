"""Seeded files whose results must keep what no proof covers, such as idle qubits and directions.

Set `REGRAFT_CROSSED_SEEDS` for more seeds than 24.
"""

import os
import random
import re
from pathlib import Path

import pytest
from braket.circuits import Circuit
from command_line import reported, run, write
from qiskit import QuantumCircuit, qasm2, transpile
from qiskit.transpiler import CouplingMap

SEEDS = range(int(os.environ.get("REGRAFT_CROSSED_SEEDS", "24")))


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def results(texts: list[str], options: str = "", terms: str = "") -> list[str]:
    for seed, text in enumerate(texts):
        write(f"in/{seed}.qasm", [text])
    done = run(f"optimize in --out out --tries 3k {options} {terms}")
    assert "panicked" not in done.stderr
    run(f"verify in out {terms}")
    return [Path(f"out/{seed}.qasm").read_text() for seed in range(len(texts))]


def removed() -> int:
    return sum(it["before"]["two_qubit"] - it["after"]["two_qubit"] for it in reported("out"))


def braket_block(dice: random.Random, qubits: list[str], depth: int, calls: list[str]) -> str:
    parts = []
    for _ in range(dice.randint(1, 3)):
        a, b = dice.sample(qubits, 2)
        kind = dice.randrange(8 if depth else 4)
        inner = [braket_block(dice, qubits, depth - 1, calls) for _ in range(2 * (kind > 3))]
        flag = f"flag{dice.randrange(2)} == 1"
        if kind < 2:
            parts.append(f"cnot {a}, {b}; cnot {a}, {b};")
        elif kind == 2:
            parts.append(dice.choice([f"cnot {a}, {b};", f"h {a}; h {a};", f"v {a};"]))
        elif kind == 3:
            parts.append(f"{dice.choice(calls)}({a}, {b});" if calls else f"x {a};")
        elif kind == 4:
            parts.append(f"if ({flag}) {{ {inner[0]} }}")
        elif kind == 5:
            parts.append(f"if ({flag}) {{ {inner[0]} }} else {{ {inner[1]} }}")
        elif kind == 6:
            last = dice.choice(["1", "flag0 - 1"])
            parts.append(f"for int i in [0:{last}] {{ {inner[0]} }}")
        else:
            parts.append(f"for int i in [0:1] {{ {inner[0]} if ({flag}) break; {inner[1]} }}")
    return " ".join(parts)


def braket_program(seed: int) -> str:
    dice = random.Random(seed)
    own = [braket_block(dice, ["a", "b"], 0, ["one"][:earlier]) for earlier in range(2)]
    return f"""OPENQASM 3.0;
input int flag0;
input int flag1;
def one(qubit a, qubit b) {{ {own[0]} }}
def two(qubit a, qubit b) {{ {own[1]} }}
qubit[9] q;
v q[8];
{braket_block(dice, [f"q[{it}]" for it in range(8)], 2, ["one", "two"])}
{braket_block(dice, [f"q[{it}]" for it in range(8)], 2, ["one", "two"])}"""


def used_qubits(text: str) -> list[list[int]]:
    flags = [{"flag0": it % 2, "flag1": it // 2} for it in range(4)]
    return [sorted(Circuit.from_ir(text, inputs=it).qubits) for it in flags]


def test_braket_has_the_same_qubits_whichever_branches_run() -> None:
    texts = [braket_program(seed) for seed in SEEDS]
    for text, result in zip(texts, results(texts), strict=True):
        assert used_qubits(result) == used_qubits(text), f"{text}\n{result}"
    assert removed() > 2 * len(texts)


def routed_program(seed: int) -> str:
    """On a line whose pairs go upwards. `down` is called with its qubits the other way round."""
    dice = random.Random(seed)

    def block(a: str, b: str, c: str) -> str:
        gates = [f"swap {a}, {b};", f"swap {c}, {b};", f"cz {c}, {b};", f"cz {a}, {b};", f"t {b};"]
        return " ".join([f"cx {a}, {b}; cx {a}, {b};", *dice.sample(gates, 3)])

    calls = ["up($0, $1, $2);", "down($3, $2, $1);", "outer($1, $2, $3);", "cx $2, $3;"]
    calls += ["for int i in [0:1] { up($1, $2, $3); }"]
    return f"""OPENQASM 3.0;
include "stdgates.inc";
def up(qubit a, qubit b, qubit c) {{ {block(*"abc")} }}
def down(qubit a, qubit b, qubit c) {{ {block(*"cba")} }}
def outer(qubit a, qubit b, qubit c) {{ h a; down(c, b, a); }}
{" ".join(dice.sample(calls, 3))} h $3;"""


@pytest.mark.parametrize("rules", ["rz-sx-x-ecr", "h-x-rz-cx"])
def test_no_subroutine_runs_against_a_one_way_map(rules: str) -> None:
    write("line.map", ["0 1", "1 2", "2 3"])
    texts = [routed_program(seed) for seed in SEEDS]
    for result in results(texts, f"--rules {rules}", "--coupling line.map"):
        for name, pairs in [("up", {"ab", "bc"}), ("down", {"cb", "ba"})]:
            if re.search(rf"\b{name}\(\$" + r"|outer\(\$" * (name == "down"), result):
                body = result.split(f"def {name}")[1].split("}")[0]
                gates = re.findall(r"(?:ecr|cx) (\w), ?(\w);", body)
                assert {a + b for a, b in gates} <= pairs, result
    assert removed() > 2 * len(texts)


def transpiled_check(seed: int) -> str:
    dice, circuit = random.Random(seed), QuantumCircuit(5, 1)
    for _ in range(3):
        for _ in range(2):
            circuit.rzz(dice.random(), *dice.sample(range(4), 2))
        for data in dice.sample(range(4), 3):
            circuit.cx(data, 4)
        circuit.measure(4, 0)
        circuit.reset(4)
    text: str = qasm2.dumps(
        transpile(
            circuit,
            coupling_map=CouplingMap.from_line(5),
            basis_gates=["rz", "sx", "x", "cz", "rzz", "rx"],
            optimization_level=seed % 2,
            seed_transpiler=seed,
        )
    )
    return text


def test_a_routed_check_beside_rotations_gets_a_result() -> None:
    results([transpiled_check(seed) for seed in SEEDS])
    assert all(it["syndrome_gates"] >= 9 for it in reported("out"))
