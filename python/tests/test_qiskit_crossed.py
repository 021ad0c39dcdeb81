"""Seeded circuits that cross targets, control flow, layouts and earlier passes."""

from random import Random

import pytest
from devices import Sites, assert_runs_alike, device
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter, library
from qiskit.quantum_info import random_unitary
from qiskit.transpiler import PassManager, Target, generate_preset_pass_manager
from test_qiskit_fit import own

from regraft.qiskit import RegraftPass

X, Y = Parameter("x"), Parameter("y")


def random_device(rng: Random, kinds: int) -> Target:
    """A tree, whose pairs differ in their gates and directions."""
    names = rng.sample(["cx", "cz", "ecr"], kinds)
    gates: dict[str, list[Sites]] = {}
    for site in range(1, width := rng.randint(4, 6)):
        pair = (site, rng.randrange(site))
        orders = rng.sample([pair, pair[::-1]], rng.randint(1, 2))
        gates.setdefault(rng.choice(names), []).extend(orders)
    return device(width, **gates)


def random_circuit(rng: Random, width: int, length: int, *, is_plain: bool) -> QuantumCircuit:
    """A plain one has nothing that Qiskit's own translator gets wrong."""
    circuit = QuantumCircuit(width, 1)
    for _ in range(length):
        angle = rng.choice([rng.random(), X, Y + 1, *([] if is_plain else [2 / X, X * Y])])
        gates = [library.RYGate(angle), library.CPhaseGate(angle), library.RZZGate(angle)]
        gates += [library.HGate(), library.CXGate(), library.SwapGate(), library.ECRGate()]
        gates += [library.UnitaryGate(random_unitary(2, seed=rng.randrange(99)))]
        gates += [own("mine" if is_plain else rng.choice(["cx", "cz", "swap"]))]
        if length > 1 and rng.random() < 0.25:
            body = random_circuit(rng, 2, length // 4 + 1, is_plain=is_plain)
            on = rng.sample(range(width), 2)
            if rng.random() < 0.5:
                circuit.if_test((0, 1), body, on, [0])
            else:
                circuit.for_loop(range(1), None, body, on, [0])
        else:
            gate = rng.choice(gates)
            circuit.append(gate, rng.sample(range(width), gate.num_qubits))
    return circuit


@pytest.mark.parametrize("seed", range(30))
def test_a_result_is_the_same_circuit_and_runs(seed: int) -> None:
    rng, way = Random(seed), ("alone", "managed", "twice", "after", "stage")[seed % 5]
    is_routed = way in ("after", "stage")
    # Qiskit's own stages can fail on one-way pairs that differ in their gates.
    target = random_device(rng, 1 if is_routed else rng.randint(1, 2))
    circuit = random_circuit(rng, 4, 10, is_plain=is_routed)
    circuit.measure_all()
    is_free = not is_routed or rng.random() < 0.7
    # Some of these look like syndrome extraction, which is not routed by default.
    run = RegraftPass(
        target, layout="free" if is_free else "keep", syndromes="free", tries=10_000, threads=1
    )
    manager = generate_preset_pass_manager(0, target=target, seed_transpiler=seed)
    if way == "stage":
        manager.post_optimization = PassManager([run])
        result = manager.run(circuit)
    elif way == "managed":
        result = PassManager([run, run]).run(circuit)
    else:
        result = run(
            {"alone": QuantumCircuit.copy, "twice": run, "after": manager.run}[way](circuit)
        )
    assert_runs_alike(result, circuit, target)
    ends = range(4) if result.layout is None else result.layout.final_index_layout()
    read = {it.clbits[0]: it.qubits[0] for it in result.get_instructions("measure")}
    assert [read[bit] for bit in circuit.clbits[1:]] == [result.qubits[end] for end in ends]
