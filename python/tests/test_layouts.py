"""Free layouts, checked by the compilers' own simulators through layouts and measurements."""

from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from pytket import Circuit, OpType
from pytket.architecture import Architecture
from pytket.predicates import CompilationUnit, ConnectivityPredicate
from qiskit import QuantumCircuit, qasm2, transpile
from qiskit.circuit import Parameter
from qiskit.circuit.library import UnitaryGate
from qiskit.circuit.random import random_circuit
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit.quantum_info import Operator, Statevector, random_unitary
from qiskit.transpiler import CouplingMap, PassManager, generate_preset_pass_manager

import regraft
from regraft import pytket
from regraft.qiskit import RegraftPass

TRIES = 200_000
GRID = CouplingMap.from_grid(2, 3)


def tangle(seed: int) -> QuantumCircuit:
    circuit = random_circuit(5, 5, max_operands=3, seed=seed)
    circuit.swap(0, 3)
    return circuit


def outcomes(circuit: QuantumCircuit) -> dict[int, float]:
    """The probability of each value of the bits, from every branch of every measurement."""
    branches = [(0, Statevector.from_int(0, 2**circuit.num_qubits))]
    for step in circuit.data:
        on = [circuit.find_bit(qubit).index for qubit in step.qubits]
        mask = sum(1 << circuit.find_bit(bit).index for bit in step.clbits)
        if step.name == "measure":
            branches = [
                (bits & ~mask | mask * one, state.evolve(Operator(np.diag([1 - one, one])), on))
                for bits, state in branches
                for one in (0, 1)
            ]
        elif step.name == "if_else":
            body = Operator(step.operation.blocks[0])
            branches = [(bits, it.evolve(body, on) if bits & mask else it) for bits, it in branches]
        elif step.name != "barrier":
            branches = [(bits, state.evolve(step.operation, on)) for bits, state in branches]
    total: Counter[int] = Counter()
    for bits, state in branches:
        total[bits] += state.probabilities().sum()
    return dict(total)


def assert_on_the_grid(result: QuantumCircuit) -> None:
    wide = (it.qubits for it in result.data if len(it.qubits) > 1 and it.name != "barrier")
    assert {tuple(result.find_bit(it).index for it in on) for on in wide} <= set(GRID.get_edges())


def assert_equal_through_its_layout(result: QuantumCircuit, circuit: QuantumCircuit) -> None:
    wide = QuantumCircuit(result.num_qubits).compose(circuit)
    assert Operator.from_circuit(result) == Operator(wide)
    assert len(result.layout.final_index_layout()) == circuit.num_qubits


@pytest.mark.parametrize("rules", ["auto", "rz-sx-x-cz", "rz-sx-x-ecr"])
def test_a_file_gives_the_same_bits(tmp_path: Path, rules: str) -> None:
    gates = "ccx a[0],b[0],a[2]; ry(0.4) a; cx b[1],a[0]; cx a[1],b[0]; rx(0.9) b; cx a[2],b[1];"
    source = tmp_path / "a.qasm"
    source.write_text(
        'OPENQASM 2.0; include "qelib1.inc"; qreg a[3]; qreg b[2]; creg m[1]; creg c[3];'
        f"h a; {gates} measure a[2] -> m[0]; {gates} if(m==1) cx b[1],a[1]; swap a[0],b[0];"
        f"{gates} barrier a,b; measure a -> c;"
    )
    terms: regraft.Options = {"rules": rules, "coupling": GRID.get_edges(), "layout": "free"}
    (done,) = regraft.optimize(source, tmp_path / "out", **terms | {"tries": TRIES}).circuits
    assert regraft.verify(source, done.output, done.proof, layout="free").layout == done.layout
    legacy = qasm2.LEGACY_CUSTOM_INSTRUCTIONS
    given, result = (qasm2.load(it, custom_instructions=legacy) for it in (source, done.output))
    assert_on_the_grid(result)
    assert outcomes(result) == pytest.approx(outcomes(given))


@pytest.mark.parametrize("seed", range(3))
def test_qiskit_gets_the_layout_of_an_unrouted_circuit(seed: int) -> None:
    circuit, free = tangle(seed), RegraftPass(tries=TRIES, coupling=GRID.get_edges(), layout="free")
    circuit.append(UnitaryGate(random_unitary(4, seed=seed)), [4, 1])
    circuit.rzz(Parameter("a"), 0, 2)
    for result in (free(circuit), PassManager([free]).run(circuit)):
        assert_on_the_grid(result)
        assert_equal_through_its_layout(*(it.assign_parameters([0.3]) for it in (result, circuit)))


def chain() -> QuantumCircuit:
    """No layout has fewer gates for it than the transpiler's."""
    circuit = QuantumCircuit(5)
    circuit.h(3)
    circuit.cx([3, 0, 4, 1], [0, 4, 1, 2])
    return circuit


@pytest.mark.parametrize(
    ("level", "circuit", "moves"),
    [(0, tangle(5), True), (3, tangle(2), True), (3, tangle(5), True), (3, chain(), False)],
)
@pytest.mark.parametrize("coupling", [GRID.get_edges(), None], ids=["map", "own"])
def test_a_new_layout_follows_the_transpilers(
    level: int, circuit: QuantumCircuit, moves: bool, coupling: list[tuple[int, int]]
) -> None:
    free = RegraftPass(tries=5 * TRIES, coupling=coupling, layout="free")
    device = {"coupling_map": GRID, "basis_gates": ["rz", "sx", "x", "cz"], "seed_transpiler": 1}
    manager = generate_preset_pass_manager(level, **device)
    manager.post_optimization = PassManager([free])
    alone = free(transpile(circuit, optimization_level=level, **device))
    for result in (alone, manager.run(circuit)):
        assert (free.property_set["regraft"].layout is not None) == moves
        assert_on_the_grid(result)
        assert_equal_through_its_layout(result, circuit)


def test_qiskits_measurements_and_conditions_follow_their_qubits() -> None:
    circuit = QuantumCircuit(5, 4).compose(tangle(1))
    circuit.measure(2, 3)
    with circuit.if_test((circuit.clbits[3], True)):
        circuit.cx(4, 0)
    circuit.compose(tangle(2), inplace=True)
    circuit.barrier()
    circuit.measure([4, 0, 3], [0, 1, 2])
    result = RegraftPass(tries=TRIES, coupling=GRID.get_edges(), layout="free")(circuit)
    assert_on_the_grid(result)
    assert outcomes(result) == pytest.approx(outcomes(circuit))


@pytest.mark.parametrize("gate", ["cz", "ecr"])
def test_a_target_gives_gates_pairs_and_directions_but_no_dead_ones(gate: str) -> None:
    ring = CouplingMap.from_ring(7, bidirectional=False)
    target = GenericBackendV2(7, ["rz", "sx", "x", gate], coupling_map=ring, seed=1).target
    target[gate][0, 1].error = target["sx"][6,].error = 1.0
    result = RegraftPass(target=target, tries=TRIES, layout="free")(tangle(3))
    assert_equal_through_its_layout(result, tangle(3))
    for step in result.data:
        on = tuple(result.find_bit(qubit).index for qubit in step.qubits)
        assert target.instruction_supported(step.name, on)
        assert on != (0, 1)
        assert 6 not in on


@pytest.mark.parametrize("given", [None, [5, 1, 0, 3, 2]])
def test_the_plugin_is_a_stage_that_keeps_a_given_layout(given: list[int] | None) -> None:
    target = GenericBackendV2(6, ["rz", "sx", "x", "cz"], coupling_map=GRID, seed=1).target
    result = transpile(
        tangle(4), target=target, initial_layout=given, optimization_method="regraft"
    )
    assert_on_the_grid(result)
    wide = QuantumCircuit(6).compose(tangle(4))
    assert Operator.from_circuit(result).equiv(Operator(wide))
    assert given in (None, result.layout.initial_index_layout(filter_ancillas=True))


def test_a_pass_can_keep_its_proof(tmp_path: Path) -> None:
    free = RegraftPass(tries=TRIES, coupling=GRID.get_edges(), layout="free", proofs=tmp_path)
    free(tangle(0))
    done, (source,) = free.property_set["regraft"], tmp_path.glob("*/circuit.qasm")
    assert regraft.verify(source, done.output, done.proof, layout="free").layout == done.layout


def knot() -> Circuit:
    circuit = Circuit(4).H(0).CCX(0, 1, 3).SWAP(1, 2).Ry(0.3, 2).CX(2, 3).CX(0, 2).SWAP(0, 1)
    circuit.replace_SWAPs()
    return circuit.T(1).SWAP(1, 3).Rx(0.2, 3).CX(3, 0).SWAP(2, 3)


def test_pytket_gets_an_implicit_permutation() -> None:
    result = knot()
    pytket.RegraftPass(tries=TRIES, coupling="all", layout="free").apply(result)
    assert result.implicit_qubit_permutation() != knot().implicit_qubit_permutation()
    assert np.allclose(result.get_unitary(), knot().get_unitary())


def test_pytket_gets_nodes_and_their_map() -> None:
    line = [(0, 1), (1, 2), (2, 3), (3, 4)]
    free = pytket.RegraftPass(tries=TRIES, coupling=line, layout="free")
    free.apply(unit := CompilationUnit(knot()))
    assert ConnectivityPredicate(Architecture(line)).verify(unit.circuit)
    renamed = knot()
    renamed.rename_units(unit.initial_map)
    for node in unit.circuit.qubits:
        renamed.add_qubit(node, reject_dups=False)
    assert np.allclose(unit.circuit.get_unitary(), renamed.get_unitary())

    free.apply(unit := CompilationUnit(knot().measure_all()))
    ends = unit.circuit.implicit_qubit_permutation()
    measured = {
        it.bits[0]: ends[it.qubits[0]] for it in unit.circuit.commands_of_type(OpType.Measure)
    }
    assert [*map(measured.get, unit.circuit.bits)] == [*map(unit.final_map.get, knot().qubits)]
