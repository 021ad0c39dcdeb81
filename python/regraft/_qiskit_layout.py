"""Hands the layout of a result on to Qiskit's transpiler."""

from collections.abc import Sequence
from itertools import count

from qiskit.circuit import QuantumCircuit, QuantumRegister, Qubit
from qiskit.converters import dag_to_circuit
from qiskit.dagcircuit import DAGCircuit
from qiskit.transpiler import Layout as QiskitLayout
from qiskit.transpiler import PropertySet

from regraft._results import Layout


def blank_like(dag: DAGCircuit, layout: Layout | None) -> QuantumCircuit:
    """A circuit like `dag` with no operations. With a layout, it is on physical qubits."""
    blank = dag.copy_empty_like()
    if layout is not None:
        blank.make_physical(len(layout.initial))
    return dag_to_circuit(blank)


def is_applied(layout: QiskitLayout, dag: DAGCircuit) -> bool:
    """Whether `dag` is on the physical qubits of `layout`, and no longer on its virtual ones. It
    can be both only if its one register is all that was placed, whose name means all either way.
    """
    virtuals, width = layout.get_virtual_bits(), dag.num_qubits()
    if not all(it in virtuals for it in dag.qubits):
        return True
    is_physical = [(it.name, len(it)) for it in dag.qregs.values()] == [("q", width)]
    return is_physical and sorted(virtuals.values()) == [*range(width)]


def is_surely_applied(properties: PropertySet, dag: DAGCircuit) -> bool:
    """Whether the layout in `properties` is applied, even where the qubits of `dag` do not show it.
    Qiskit's traces are that routing leaves a final layout, and that `ApplyLayout` notes the qubits'
    indices anew, after the layout."""
    virtuals, keys = properties["layout"].get_virtual_bits(), [*properties]
    return (
        not all(it in virtuals for it in dag.qubits)
        or properties["final_layout"] is not None
        or "original_qubit_indices" in keys[keys.index("layout") :]
    ) and is_applied(properties["layout"], dag)


def moved(layout: Layout | None, places: Sequence[int]) -> Layout:
    """The layout of a result after each of its qubits has gone to its entry in `places`."""
    initial, final = ((), ()) if layout is None else (layout.initial, layout.final)
    rest = places[len(initial) :]
    return Layout((*(places[it] for it in initial), *rest), (*(places[it] for it in final), *rest))


def record(layout: Layout, dag: DAGCircuit, new: Sequence[Qubit], into: PropertySet) -> None:
    """Notes that `dag` has moved onto the `new` qubits, after whatever earlier
    passes have noted."""
    old, known = dag.qubits, into["layout"]
    virtuals = [*old] if known is None else [known[site] for site in range(len(old))]
    indices = dict(into["original_qubit_indices"] or zip(virtuals, count()))
    taken = {getattr(qubit._register, "name", None) for qubit in virtuals}
    name = next(name for n in count() if (name := f"ancilla{n or ''}") not in taken)
    ancillas = QuantumRegister(len(new) - len(old), name)
    ends = [*range(len(new))]
    if (earlier := into["final_layout"]) is not None:
        ends[: len(old)] = (earlier[qubit] for qubit in old)

    if into["num_input_qubits"] is None:
        into["num_input_qubits"] = len(old)
    into["original_qubit_indices"] = indices | dict(zip(ancillas, count(len(indices))))
    into["layout"] = QiskitLayout(dict(zip([*virtuals, *ancillas], layout.initial, strict=True)))
    registers = dag.qregs.values() if known is None else known.get_registers()
    for register in filter(len, [*registers, ancillas]):
        into["layout"].add_register(register)
    into["final_layout"] = QiskitLayout(
        {new[start]: layout.final[end] for start, end in zip(layout.initial, ends, strict=True)}
    )
