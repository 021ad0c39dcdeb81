"""Seeded programs that cross `--zero` with maps, layouts, libraries, regions, pieces and `--from`.

Qiskit reads each input and its result, and they are run here as channels on a state that has the
declared zeros. Set `REGRAFT_CROSSED_SEEDS` for more seeds than twelve.
"""

import os
import random
from collections.abc import Iterator, Sequence
from dataclasses import asdict
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pytest
from command_line import reported, run, write
from pytket import Circuit, OpType
from pytket.unit_id import Node
from qiskit import QuantumCircuit, QuantumRegister, transpile
from qiskit.circuit import ControlFlowOp
from qiskit.quantum_info import Operator, random_statevector
from qiskit.transpiler import CouplingMap, PassManager, generate_preset_pass_manager

import regraft
import regraft.pytket
from regraft._exchange import PassOptions
from regraft._zeros import Zero
from regraft.qiskit import RegraftPass

QUBITS, BITS, FILES = 6, 3, 6
SEEDS = range(int(os.environ.get("REGRAFT_CROSSED_SEEDS", "12")))
LIBRARIES = ["auto", "h-x-rz-cx", "rz-sx-x-cz", "rz-sx-x-ecr", "rz-rx-cz", "rz-rx-rzz"]
LINE = [(at, at + 1) for at in range(QUBITS - 1)]
WAYS = ["--tries 20k", "--tries 20k --max-whole 100", "--min-gain 100M --regions 2 --threads 2"]
HEAD = f"""OPENQASM 2.0;
include "qelib1.inc";
gate conj a,b,q {{ h q; t q; cx a,q; cx b,q; cx q,a; cx q,b; tdg a; tdg b; t q; cx q,a; cx q,b;
h q; s q; }}
qreg q[2];
qreg anc[{QUBITS - 2}];"""
NAMES = ["q[0]", "q[1]", *(f"anc[{at}]" for at in range(QUBITS - 2))]
GATES = {
    1: ["x", "x", "x", "h", "t", "rz(0.3)"],
    2: ["cx", "cx", "cz", "cp(0.7)", "rzz(0.2)", "swap"],
    3: ["ccx", "ccx", "conj", "conj", "rccx", "cswap"],
}
LISTS = {
    "anc": [2, 3, 4, 5],
    "anc,resets": [2, 3, 4, 5],
    "0,3-4,resets": [0, 3, 4],
    "all": [*range(QUBITS)],
    "resets": [],
    "": [],
}

Tensor = np.ndarray[Any, Any]
Branches = dict[frozenset[int], Tensor]
"""For each set of bits that are 1, a density matrix with two axes for each qubit."""


def program(dice: random.Random, *, is_routed: bool) -> Iterator[str]:
    yield HEAD
    yield from (f"creg m{bit}[1];" for bit in range(BITS))
    has_fences = dice.random() < 0.7
    for _ in range(dice.randrange(25, 45)):
        width = dice.choice([1, 1, 2] if is_routed else [1, 1, 1, 2, 3, 3])
        on = dice.choice(LINE)[:width] if is_routed else dice.sample(range(QUBITS), width)
        yield f"{dice.choice(GATES[width])} {','.join(NAMES[it] for it in on)};"
        a, b, bit = *dice.sample(NAMES, 2), dice.randrange(BITS)
        fences = [f"reset {a};"] * 4 + [f"barrier {a},{b};", f"measure {a} -> m{bit}[0];"]
        fences += ["barrier q,anc;", f"if(m{bit}==0) reset {a};", f"if(m{bit}==0) x {a};"]
        fences += [f"if(m{bit}==0) cz {NAMES[2]},{NAMES[3]};", f"if(m{bit}==0) s {a};"]
        yield from [dice.choice(fences)] * (has_fences and dice.random() < 0.3)


def on_axes(matrix: Tensor, tensor: Tensor, axes: list[int]) -> Tensor:
    width = len(axes)
    product = np.tensordot(matrix.reshape([2] * 2 * width), tensor, (range(width, 2 * width), axes))
    return np.moveaxis(product, range(width), axes)


def acted(matrix: Tensor, state: Tensor, on: list[int]) -> Tensor:
    return on_axes(matrix.conj(), on_axes(matrix, state, on), [it + QUBITS for it in on])


def evolved(circuit: QuantumCircuit, branches: Branches, sites: Sequence[int]) -> Branches:
    keep_0, keep_1, lower = np.diag([1, 0]), np.diag([0, 1]), np.array([[0, 1], [0, 0]])
    for step in circuit.data:
        on = [sites[circuit.find_bit(it).index] for it in step.qubits]
        bits = {circuit.find_bit(it).index for it in step.clbits}
        earlier, branches = branches, {}
        for ones, state in earlier.items():
            outcomes = [(ones, state)]
            if step.name == "measure":
                outcomes = [(ones - bits, acted(keep_0, state, on))]
                outcomes += [(ones | bits, acted(keep_1, state, on))]
            elif step.name == "reset":
                outcomes = [(ones, acted(it, state, on)) for it in (keep_0, lower)]
            elif isinstance(step.operation, ControlFlowOp):
                if not ones & bits:
                    outcomes = [*evolved(step.operation.blocks[0], {ones: state}, on).items()]
            elif step.name != "barrier":
                outcomes = [(ones, acted(Operator(step.operation).data, state, on[::-1]))]
            for key, part in outcomes:
                branches[key] = branches.get(key, 0) + part
    return branches


def are_alike(
    before: QuantumCircuit,
    after: QuantumCircuit,
    zeros: Sequence[int],
    layout: dict[str, list[int]] | None = None,
) -> bool:
    vector = random_statevector(2**QUBITS, seed=1).data.reshape([2] * QUBITS)
    for qubit in zeros:
        vector = on_axes(np.diag([1, 0]), vector, [qubit])
    state = np.multiply.outer(vector, vector.conj()) / np.vdot(vector, vector)
    start, end = (layout["initial"], layout["final"]) if layout else [[*range(QUBITS)]] * 2
    sites = [start.index(it) for it in range(QUBITS)]
    ours = evolved(before, {frozenset(): state}, range(QUBITS))
    theirs = evolved(after, {frozenset(): state}, sites)
    axes = [sites[it] + side for side in (0, QUBITS) for it in end]
    return all(np.allclose(it, theirs[key].transpose(axes)) for key, it in ours.items())


def write_manifest(lists: Sequence[str]) -> None:
    entries = (f'[[input]]\npath = "{n}.qasm"\nzero = "{it}"' for n, it in enumerate(lists))
    write("in/regraft.toml", [*entries])


@pytest.mark.parametrize("seed", SEEDS)
def test_results_act_as_their_inputs_on_the_declared_states(
    seed: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    dice, way = random.Random(seed), WAYS[seed % 3]
    has_map, is_free = seed // 3 % 2 == 1, seed // 6 % 2 == 1
    pairs = LINE + [(b, a) for a, b in LINE] * dice.randrange(2)
    is_routed = has_map and (not is_free or "--max-whole" in way)
    for number in range(FILES):
        write(f"in/{number}.qasm", [*program(dice, is_routed=is_routed)])
    write("map", [f"{a} {b}" for a, b in pairs])
    terms = f"--coupling {'map' if has_map else 'auto'} --layout {'free' if is_free else 'keep'}"
    options = f"--syndromes free --rules {dice.choice(LIBRARIES)} {terms}"
    # An earlier run has assumed more, and left its results in the folder or in one to carry from.
    earlier, lists = dice.choice(["out", "night"]), dice.sample([*LISTS], FILES)
    write_manifest([dice.choice(["all,resets", f"{it},1".strip(","), it]) for it in lists])
    run(f"optimize in --out {earlier} --tries 20k {options}")
    write_manifest(lists)
    run(f"optimize in --out out {way} {options} {'--from night' * (earlier == 'night')}")
    run(f"verify in out {terms}")

    circuits = reported("out")
    assert len(circuits) == FILES
    assert sum(it["zeros"] is not None for it in circuits) >= 2
    for circuit, zeros in zip(circuits, lists, strict=True):
        texts = [Path(folder, circuit["name"]).read_text() for folder in ("in", "out")]
        print(zeros, *texts, sep="\n")
        before, after = map(QuantumCircuit.from_qasm_str, texts)
        assert are_alike(before, after, LISTS[zeros], circuit["layout"])
        for step in after.data if has_map else ():
            on = tuple(after.find_bit(it).index for it in step.qubits)
            is_symmetric = step.name not in ("cx", "ecr")
            is_on_a_pair = on in pairs or (is_symmetric and on[::-1] in pairs)
            assert len(on) == 1 or step.name == "barrier" or is_on_a_pair


def example() -> QuantumCircuit:
    """With its ancillas in 0, it needs four of its twelve `cx`."""
    circuit = QuantumCircuit(QuantumRegister(4, "q"), QuantumRegister(2, "anc"), global_phase=0.2)
    circuit.x(4)
    circuit.rz(0.4, 4)
    circuit.ccx(4, 0, 1)
    circuit.h(1)
    circuit.ccx(1, 2, 5)
    return circuit


@pytest.mark.parametrize("zero", ["anc", "4-5", [5, 4], range(4, 6), ["anc", "resets"]])
def test_the_qiskit_pass_keeps_the_phase_on_the_declared_states(zero: Zero) -> None:
    properties: dict[str, Any] = {}
    result = RegraftPass(tries=20_000, zero=zero)(example(), properties)
    assert result.num_nonlocal_gates() == 4
    assert np.allclose(Operator(result).data[:, :16], Operator(example()).data[:, :16])
    assert not are_alike(example(), result, [4])
    assert properties["regraft"].zero.startswith("4-5")


def test_the_qiskit_pass_assumes_nothing_unless_it_is_told() -> None:
    assert Operator(RegraftPass(tries=20_000)(example())) == Operator(example())


def test_the_passes_know_a_qubit_only_after_a_plain_reset() -> None:
    circuit = QuantumCircuit(QUBITS, 1)
    circuit.reset(0)
    with circuit.if_test((0, 1)):
        circuit.reset(1)
    inner = QuantumCircuit(1)
    inner.reset(0)
    inner.h(0)
    circuit.append(inner.to_instruction(), [2])
    other = Circuit(QUBITS, 1).Reset(0).add_gate(OpType.Reset, [1], condition_bits=[0])
    for control in range(3):
        circuit.cx(control, 3 + control)
        other.CX(control, 3 + control)
    result = RegraftPass(tries=20_000, zero="resets")(circuit)
    assert [result.find_bit(it.qubits[0]).index for it in result.data if it.name == "cx"] in (
        [1, 2],
        [2, 1],
    )
    assert result.count_ops()["reset"] == 1
    smaller = regraft.pytket.optimize(other, tries=20_000, zero="resets")
    assert sorted(it.qubits[0].index[0] for it in smaller.commands_of_type(OpType.CX)) == [1, 2]


@pytest.mark.parametrize("layout", ["keep", "free"])
def test_a_value_outlasts_a_conditioned_cz_in_the_passes_and_no_other_gate(
    layout: Literal["keep", "free"],
) -> None:
    circuit, other = QuantumCircuit(QUBITS, 1), Circuit(QUBITS, 1)
    circuit.x([0, 1])
    circuit.measure(5, 0)
    other.X(0).X(1).Measure(5, 0).CZ(2, 0, condition_bits=[0]).CX(2, 1, condition_bits=[0])
    for gate, target in [(circuit.cz, 0), (circuit.cx, 1)]:
        with circuit.if_test((0, 0)):
            gate(2, target)
    for control in range(2):
        circuit.cx(control, 3 + control)
        other.CX(control, 3 + control)
    pairs, properties = [(3, 0), (0, 4), (4, 1), (1, 2), (2, 5)], dict[str, Any]()
    options = PassOptions(tries=20_000, zero=[0, 1], layout=layout)
    options["coupling"] = pairs + [(b, a) for a, b in pairs] if layout == "free" else "all"
    result = RegraftPass(**options)(circuit, properties)
    moved = properties["regraft"].layout
    assert result.count_ops()["cx"] == 1
    assert are_alike(circuit, result, [0, 1], moved and asdict(moved))
    smaller = regraft.pytket.optimize(other, **options)
    assert [smaller.n_gates_of_type(it) for it in (OpType.CX, OpType.Conditional)] == [1, 2]


def test_a_register_follows_its_qubits_through_a_layout() -> None:
    circuit = QuantumCircuit(QuantumRegister(1, "q"), QuantumRegister(2, "data"))
    circuit.cx(0, 1)
    circuit.cx(1, 2)
    line, places = CouplingMap.from_line(3), [2, 1, 0]
    routed = transpile(circuit, coupling_map=line, initial_layout=places, optimization_level=0)
    manager = generate_preset_pass_manager(0, coupling_map=line, initial_layout=places)
    manager.post_routing = PassManager([RegraftPass(tries=20_000, zero="q")])
    alone = [RegraftPass(tries=20_000, zero=it)(routed) for it in ("q", [2])]
    for result in [*alone, manager.run(circuit)]:
        assert [[result.find_bit(it).index for it in step.qubits] for step in result] == [[1, 0]]
    manager.post_routing = PassManager([RegraftPass(tries=20_000, zero=[0])])
    with pytest.raises(regraft.RegraftError, match="must name their registers"):
        manager.run(circuit)


def test_the_pytket_pass_numbers_qubits_as_the_circuit_does_though_nodes_are_left_out() -> None:
    circuit = Circuit(3).X(0).Rz(0.3, 0).CX(0, 1).CX(1, 2)
    circuit.rename_units({it: Node(2 + 2 * n) for n, it in enumerate(circuit.qubits)})
    pairs = [(2, 4), (4, 6)]
    result = regraft.pytket.optimize(circuit, tries=20_000, zero=[0], coupling=pairs)
    assert result.n_2qb_gates() == 1
    assert np.allclose(result.get_unitary()[:, :4], circuit.get_unitary()[:, :4])


@pytest.mark.parametrize("zero", [[6], "5-6", "3-2", "ancilla", [-1], "0,,1"])
def test_a_pass_refuses_zeros_that_its_circuit_lacks(zero: Zero) -> None:
    circuit = example()
    circuit.measure_all()
    with pytest.raises(regraft.RegraftError, match="zero names"):
        RegraftPass(tries=20_000, zero=zero)(circuit)


def test_files_are_verified_only_with_their_zeros(tmp_path: Path) -> None:
    source = tmp_path / "a.qasm"
    source.write_text(f"{HEAD}\nccx q[0],q[1],anc[0];\n")
    (circuit,) = regraft.optimize(source, tmp_path / "out", tries=20_000, zero=[2]).circuits
    assert (circuit.zero, circuit.after.two_qubit) == ("2", 3)
    assert regraft.verify(source, circuit.output, circuit.proof, zero="anc").zero == "2"
    assert regraft.verify_batch(source, tmp_path / "out", zero=2)["a.qasm"].zero == "2"
    with pytest.raises(regraft.InvalidProofError, match="only with --zero 2"):
        regraft.verify(source, circuit.output, circuit.proof)
