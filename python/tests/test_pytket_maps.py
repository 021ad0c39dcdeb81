"""A free layout composes with what other passes put in a `CompilationUnit`'s maps."""

import random
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
from pytket import Circuit
from pytket.architecture import Architecture, SquareGrid
from pytket.passes import (
    BasePass,
    CustomPass,
    DefaultMappingPass,
    RenameQubitsPass,
    RoutingPass,
    SequencePass,
)
from pytket.predicates import CompilationUnit, ConnectivityPredicate
from pytket.unit_id import Node, Qubit, UnitID

from regraft import RegraftError
from regraft.pytket import RegraftPass, optimize

LINE = [(n, n + 1) for n in range(5)]


def knot(seed: int) -> Circuit:
    circuit, rng = Circuit(4, 1), random.Random(seed)
    for _ in range(9):
        a, b = rng.sample(range(4), 2)
        circuit.Ry(rng.random(), a).Rx(rng.random(), b).CX(a, b)
    return circuit


def free(coupling: list[tuple[int, int]] | None) -> BasePass:
    return RegraftPass(coupling=coupling, layout="free", tries=20_000, threads=1)


def assert_equal_through_maps(unit: CompilationUnit, circuit: Circuit) -> None:
    """Spare qubits start and end at zero."""
    qubits: list[UnitID] = [*unit.circuit.qubits]
    axes: list[int] = []
    for offset, names in ((0, unit.final_map), (len(qubits), unit.initial_map)):
        own = [qubits.index(names[qubit]) for qubit in circuit.qubits]
        axes += [offset + n for n in [*own, *sorted(set(range(len(qubits))) - set(own))]]
    matrix = unit.circuit.get_unitary()
    moved = matrix.reshape([2] * len(axes)).transpose(axes).reshape(matrix.shape)
    step = 2 ** (len(qubits) - circuit.n_qubits)
    assert np.allclose(moved[::step, ::step], circuit.get_unitary())


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("coupling", [LINE, None], ids=["map", "own"])
@pytest.mark.parametrize("earlier", ["line", "grid", "renamed", "regraft"])
def test_maps_include_those_of_earlier_passes(
    earlier: str, coupling: list[tuple[int, int]] | None, is_nested: bool
) -> None:
    first = {
        "line": RoutingPass(Architecture([(7, 1), (1, 4), (4, 2)])),
        "grid": DefaultMappingPass(SquareGrid(1, 4)),
        "renamed": RenameQubitsPass({Qubit(0): Qubit("z", 3), Qubit(2): Qubit("a", 1)}),
        "regraft": free(LINE[:3]),
    }[earlier]
    passes = [first, free(coupling)]
    for seed in range(2):
        unit = CompilationUnit(knot(seed))
        for each in [SequencePass(passes)] if is_nested else passes:
            each.apply(unit)
        assert_equal_through_maps(unit, knot(seed))
        assert set(unit.circuit.bits) <= set(unit.final_map)


def assert_all_units_are_mapped(unit: CompilationUnit) -> None:
    units = {*unit.circuit.qubits, *unit.circuit.bits}
    assert set(unit.initial_map.values()) == set(unit.final_map.values()) == units


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("circuit", [knot(0), Circuit(2), Circuit(1).H(0)], ids=["4", "2", "1"])
def test_a_mapping_pass_can_follow_on_a_wider_device(circuit: Circuit, is_nested: bool) -> None:
    unit = CompilationUnit(circuit)
    for each in (free(LINE[:4]), free(LINE), DefaultMappingPass(Architecture(LINE))):
        (SequencePass([each]) if is_nested else each).apply(unit)
        assert_all_units_are_mapped(unit)


def test_many_spare_nodes_are_entered() -> None:
    wide = RegraftPass(coupling=[(n, n + 1) for n in range(70)], layout="free", tries=100)
    SequencePass([wide]).apply(unit := CompilationUnit(knot(0)))
    assert unit.circuit.n_qubits == 71
    assert_all_units_are_mapped(unit)


def test_a_free_layout_asks_and_promises_no_predicate() -> None:
    assert free(LINE).get_preconditions() == free(LINE).get_postconditions() == []


@pytest.mark.parametrize("name", ["a", "z"])
def test_an_earlier_pass_may_leave_a_qubit_out_of_the_maps(name: str) -> None:
    def widen(circuit: Circuit) -> Circuit:
        circuit.add_qubit(Qubit(name, 0))
        return circuit

    SequencePass([CustomPass(widen), free(LINE)]).apply(unit := CompilationUnit(knot(0)))
    assert_equal_through_maps(unit, knot(0))


def test_a_pass_that_changes_nothing_says_so() -> None:
    assert not free(None).apply(Circuit(2).CX(0, 1))


@pytest.mark.parametrize("has_gain", [False, True])
@pytest.mark.parametrize("numbers", [(0, 1, 3), (0, 2, 3, 4), (1, 2, 9)])
def test_a_free_layout_brings_nodes_with_gaps_onto_the_map(
    numbers: tuple[int, ...], has_gain: bool
) -> None:
    circuit, nodes = Circuit(), [Node(number) for number in numbers]
    for node in nodes:
        circuit.add_qubit(node)
    for a, b in pairwise(nodes):
        circuit.CX(a, b).Rz(0.3, b).H(a)
    if has_gain:
        circuit.CX(nodes[0], nodes[1]).CX(nodes[0], nodes[1])
    fits, unit = ConnectivityPredicate(Architecture(LINE)), CompilationUnit(circuit)
    free(LINE).apply(unit)
    assert fits.verify(unit.circuit)
    assert_equal_through_maps(unit, circuit)
    assert fits.verify(optimize(circuit, coupling=LINE, layout="free", tries=2000))
    assert circuit.qubits == nodes


def on_nodes(numbers: tuple[int, ...], pairs: list[tuple[int, int]]) -> Circuit:
    circuit = Circuit()
    for number in numbers:
        circuit.add_qubit(Node(number))
    for a, b in pairs:
        circuit.CX(Node(a), Node(b)).Rz(0.3, Node(b)).H(Node(a))
    return circuit


def test_a_kept_layout_refuses_nodes_with_gaps_that_are_off_the_map() -> None:
    with pytest.raises(RegraftError, match="qubits 1 and 3"):
        optimize(on_nodes((0, 1, 3), [(0, 1), (1, 3)]), coupling=LINE, tries=2000)


@pytest.mark.parametrize("is_a_file", [False, True])
def test_a_kept_layout_keeps_nodes_with_gaps_on_the_map(tmp_path: Path, is_a_file: bool) -> None:
    """By positions the three nodes are a triangle, on which one gate would do for four."""
    pairs = [(0, 1), (1, 2), (0, 2), (1, 3), (3, 5)]
    pairs += [(b, a) for a, b in pairs]
    (tmp_path / "map").write_text("".join(f"{a} {b}\n" for a, b in pairs))
    circuit = on_nodes((1, 3, 5), [])
    for a, b in [(1, 3), (3, 5)] * 2 + [(1, 3)] * 2:
        circuit.CX(Node(a), Node(b))
    result = optimize(circuit, coupling=tmp_path / "map" if is_a_file else pairs, tries=20_000)
    assert ConnectivityPredicate(Architecture(pairs)).verify(result)
    assert (result.qubits, result.n_2qb_gates()) == (circuit.qubits, 4)
    assert np.allclose(result.get_unitary(), circuit.get_unitary())


def test_pairs_that_can_only_be_positions_are_taken_for_those() -> None:
    circuit = on_nodes((4, 7, 9), [(4, 7), (7, 9)])
    with pytest.warns(UserWarning, match="positions"):
        result = optimize(circuit, coupling=[(0, 1), (1, 2)], tries=2000)
    assert result.qubits == circuit.qubits
    assert np.allclose(result.get_unitary(), circuit.get_unitary())
