"""Finds the loops whose meaning a pass manager has lost.

Qiskit's graph orders a block by its wires. A `break` or `continue` decides whether each later
instruction runs, but no wire joins it to a variable that it does not read. Two loops with a `store`
on either side of the jump thus reach a pass as the same graph, and it cannot tell which was meant.
"""

from qiskit.circuit import QuantumCircuit
from qiskit.converters import circuit_to_dag

from regraft._program import RegraftError
from regraft._qiskit_lines import may_jump
from regraft._qiskit_splice import has_blocks


def refuse_loose_jumps(circuit: QuantumCircuit) -> None:
    """Raises if no wire says whether some instruction comes before a jump or after it."""
    if not circuit.has_control_flow_op():
        return
    for block in (it for step in circuit.data if has_blocks(step) for it in step.operation.blocks):
        refuse_loose_jumps(block)
        if name := _first_loose(block):
            raise RegraftError(
                f"a loop has a `{name}` that shares no qubit, bit or variable with its `break` or "
                "`continue`, and a pass manager has lost their order; call the pass directly on "
                "the circuit, as in `RegraftPass()(circuit)`"
            )


def _first_loose(block: QuantumCircuit) -> str | None:
    if not any(may_jump(it.operation) for it in block.data if not it.is_standard_gate()):
        return None
    dag = circuit_to_dag(block, copy_operations=False)
    nodes = dag.op_nodes()
    for jump in (it for it in nodes if not it.is_standard_gate() and may_jump(it.op)):
        ordered = {jump, *dag.ancestors(jump), *dag.descendants(jump)}
        for node in nodes:
            if node not in ordered and node.name != "barrier":
                return str(node.name)
    return None
