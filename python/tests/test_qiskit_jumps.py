"""A pass manager sorts a loop by its wires, which need not hold a `store` behind a jump."""

import pytest
from qiskit import QuantumCircuit, generate_preset_pass_manager
from qiskit.circuit.classical import expr
from qiskit.transpiler import PassManager

from regraft import RegraftError
from regraft.qiskit import RegraftPass


def loop(*, stores_the_bit: bool) -> QuantumCircuit:
    circuit = QuantumCircuit(3, 1)
    failed = circuit.add_var("failed", False)
    with circuit.for_loop(range(3)):
        circuit.x(0)
        circuit.ccx(0, 1, 2)
        circuit.ccx(0, 1, 2)
        circuit.measure(0, 0)
        with circuit.if_test((circuit.clbits[0], 1)):
            circuit.break_loop()
        circuit.store(failed, expr.logic_not(circuit.clbits[0]) if stores_the_bit else True)
    return circuit


def stores_last(circuit: QuantumCircuit) -> bool:
    (operation,) = (it.operation for it in circuit.data if it.name == "for_loop")
    steps = [it.name for it in operation.blocks[0].data]
    return steps.index("if_else") < steps.index("store")


def test_a_loop_whose_order_a_pass_manager_has_lost_is_refused() -> None:
    circuit, own = loop(stores_the_bit=False), RegraftPass(tries=1000, threads=1)
    with pytest.raises(RegraftError, match="call the pass directly"):
        PassManager([own]).run(circuit)
    with pytest.raises(RegraftError, match="call the pass directly"):
        generate_preset_pass_manager(1, optimization_method="regraft").optimization.run(circuit)
    assert stores_last(own(circuit))


def test_one_whose_wires_hold_its_order_is_not() -> None:
    manager = PassManager([RegraftPass(tries=1000, threads=1)])
    assert stores_last(manager.run(loop(stores_the_bit=True)))
