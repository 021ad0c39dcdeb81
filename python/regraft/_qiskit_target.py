"""What a Qiskit `Target` says of a device's gates and pairs."""

from qiskit.transpiler import Target

from regraft._exchange import PassOptions
from regraft._program import RegraftError

_ONE_QUBIT = ("rz", "sx", "x")
_ENTANGLERS = ("cz", "ecr", "cx")


def options_for(target: Target) -> PassOptions:
    """The library and the map. An operation with an error of 1 marks its pair or qubit as dead."""
    names = set(target.operation_names)
    gate = next((name for name in _ENTANGLERS if name in names), None)
    if gate is None or not names.issuperset(_ONE_QUBIT):
        raise RegraftError(
            "the target needs rz, sx, x and one of cz, ecr and cx; for any other, give `rules` "
            "and `coupling` in its place"
        )
    rules = f"rz-sx-x-{gate}"
    if None in target[gate]:
        return {"rules": rules, "coupling": "all"}
    local = names.intersection([*_ONE_QUBIT, "measure"])
    dead = {qubit for name in local for on in _dead(target, name) for qubit in on}
    pairs = sorted(on for on in target[gate].keys() - _dead(target, gate) if dead.isdisjoint(on))
    return {"rules": rules, "coupling": pairs}


def _dead(target: Target, name: str) -> set[tuple[int, ...]]:
    return {on for on, it in target[name].items() if on and it and (it.error or 0) >= 1}
