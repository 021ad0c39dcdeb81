"""Plans a circuit and a seeded history of diffs on it: lines of descent, conflicts and bad lines.

The circuit is many small cells on qubits of their own. A view of a cell is its list of gates after
some diffs. Each new diff starts from one of the cell's views, so two from one view may conflict.
"""

import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from checks.record import Json

ADD = "rz(a) 0; rz(b) 0 -> rz(a+b) 0"
SPLIT = "rz(a) 0 -> rz(a-pi/2) 0; rz(pi/2) 0"
CANCEL = "cx 0 1; cx 0 1 -> nothing"
SWAP = "cx 0 1; cx 0 2 -> cx 0 2; cx 0 1"
PASS = "rz(a) 0; cx 0 1 -> cx 0 1; rz(a) 0"
LIBRARY = "\n".join(
    [
        "regraft-rules 1",
        *("gate h cost 0", "gate x cost 0", "gate rz cost 0", "gate cx cost 1"),
        *(ADD, SPLIT, CANCEL, SWAP, PASS, ""),
    ]
)
CELL_GATES = 14
CELL_DIFFS = 12

Identify = Callable[[list[Json]], list[Json]]
"""What `store id` prints for each of some lines."""


@dataclass(frozen=True)
class Gate:
    """`eighths` is an rz's angle, in eighths of a turn."""

    name: str
    wires: tuple[int, ...]
    eighths: int = 0
    id: str = ""

    def angle(self) -> str:
        return f"{self.eighths % 8}*pi/4"

    def qasm(self) -> str:
        name = f"rz({self.angle()})" if self.name == "rz" else self.name
        return f"{name} {','.join(f'q[{wire}]' for wire in self.wires)};\n"


# Swapping gates 0 and 5 is a valid diff, and so is swapping 1 and 4. Together they close a cycle.
KNOT = [
    *(Gate("cx", (0, 1)), Gate("cx", (2, 3)), Gate("h", (1,)), Gate("h", (3,))),
    *(Gate("cx", (2, 1)), Gate("cx", (0, 3))),
]
# Cancelling gates 6 and 7 overlaps with cancelling 7 and 8.
TRIPLE = [Gate("cx", (4, 5))] * 3
FIXED_QUBITS = 7


@dataclass(frozen=True)
class Planned:
    """A line for `store save`. `flaw` says why it must never be saved."""

    id: str
    line: Json
    parents: list[str]
    flaw: str | None = None


@dataclass(frozen=True)
class Move:
    """A diff on a view: its line, and the view that it leaves, still without the new IDs."""

    line: Json
    before: list[Gate]
    made: list[Gate]
    after: list[Gate]

    def view(self, ids: Json) -> list[Gate]:
        new = [*ids["made"], *(placeholder["id"] for placeholder in ids["placeholders"])]
        made = [replace(gate, id=each) for gate, each in zip(self.made, new, strict=True)]
        return [*self.before, *made, *self.after]


def _rule_for(first: Gate, second: Gate) -> tuple[str, list[Gate]] | None:
    if first.wires[0] != second.wires[0]:
        return None
    match first.name, second.name:
        case "rz", "rz":
            return ADD, [replace(first, eighths=first.eighths + second.eighths)]
        case "rz", "cx":
            return PASS, [second, first]
        case "cx", "cx" if first.wires == second.wires:
            return CANCEL, [Gate("placeholder", (wire,)) for wire in first.wires]
        case "cx", "cx":
            return SWAP, [second, first]
    return None


def _line(rule: str, gates: list[Gate]) -> Json:
    angles = [gate.angle() for gate in gates if gate.name == "rz"]
    line: Json = {"rule": rule, "consumes": [gate.id for gate in gates]}
    return line | {"angles": angles} if angles else line


def _pair_move(view: list[Gate], left: int, right: int) -> Move | None:
    """The diff on two gates that have only placeholders between them."""
    first, second = view[left], view[right]
    if (found := _rule_for(first, second)) is None:
        return None
    line = _line(found[0], [first, second])
    line["placeholders"] = []
    before, after = view[:left], []
    for placeholder in view[left + 1 : right]:
        wire = placeholder.wires[0]
        if wire not in first.wires:
            before.append(placeholder)
        elif wire not in second.wires:
            after.append(placeholder)
        else:
            port = second.wires.index(wire)
            line["placeholders"].append({"id": placeholder.id, "gate": 1, "port": port})
    return Move(line, before, found[1], after + view[right + 1 :])


def _moves(view: list[Gate], chance: random.Random) -> Iterator[Move | None]:
    """Diffs on a view, in random order. Every view has an rz, so at the least it can be split."""
    real = [index for index, gate in enumerate(view) if gate.name != "placeholder"]
    for place in chance.sample(range(len(real)), len(real)):
        index, gate = real[place], view[real[place]]
        if place + 1 < len(real):
            yield _pair_move(view, index, real[place + 1])
        if gate.name == "rz":
            halves = [replace(gate, eighths=gate.eighths - 2), replace(gate, eighths=2)]
            yield Move(_line(SPLIT, [gate]), view[:index], halves, view[index + 1 :])


class Workload:
    """`salt` makes the circuit differ from any that the cluster already holds."""

    def __init__(self, seed: int, diffs: int, salt: int) -> None:
        self._chance = random.Random(seed)
        self._salt = salt
        self._cells = [self._cell(FIXED_QUBITS + 3 * n) for n in range(diffs // CELL_DIFFS + 1)]
        self._gates = [*KNOT, *TRIPLE, *(gate for cell in self._cells for gate in cell)]

    def _cell(self, control: int) -> list[Gate]:
        turn = Gate("rz", (control,), self._chance.randrange(1, 8))
        choices = [turn, Gate("cx", (control, control + 1)), Gate("cx", (control, control + 2))]
        return [turn, *self._chance.choices(choices, (2, 3, 1), k=CELL_GATES - 1)]

    def qasm(self) -> str:
        qubits = FIXED_QUBITS + 3 * len(self._cells)
        head = f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{qubits}];\n'
        salt = f"rz({self._salt}/1000003) q[{FIXED_QUBITS - 1}];\n"
        return head + "".join(gate.qasm() for gate in self._gates) + salt

    def plan(self, root: str, cost: Json, identify: Identify) -> list[Planned]:
        """Every line, in an order in which children often come a little before their parents."""

        def planned(line: Json, ids: Json, flaw: str | None = None) -> Planned:
            used = [*line.get("consumes", []), *(p["id"] for p in line.get("placeholders", []))]
            parents = {gate.partition(":")[0] for gate in used} - {root}
            return Planned(ids["id"], line, sorted(parents), flaw)

        timed: list[tuple[float, Planned]] = []
        for cell, line, ids in self._history(root, identify):
            timed.append((cell + self._chance.uniform(0, 2), planned(line, ids)))
        for line, flaw in self._special_lines(root, cost, identify):
            entry = planned(line, identify([line])[0], flaw)
            if flaw is None:
                timed.append((-1, entry))
            else:
                timed.extend((cell, entry) for cell in range(10, len(self._cells), 40))
        return [entry for _, entry in sorted(timed, key=lambda pair: pair[0])]

    def _history(self, root: str, identify: Identify) -> Iterator[tuple[int, Json, Json]]:
        numbers = iter(range(len(KNOT) + len(TRIPLE), len(self._gates)))
        views = [[[replace(g, id=f"{root}:{next(numbers)}") for g in c]] for c in self._cells]
        for _ in range(CELL_DIFFS):
            starts = [
                v[-1] if self._chance.random() < 0.7 else self._chance.choice(v) for v in views
            ]
            moves = [next(filter(None, _moves(view, self._chance))) for view in starts]
            answers = identify([move.line for move in moves])
            for cell, (move, ids) in enumerate(zip(moves, answers, strict=True)):
                views[cell].append(move.view(ids))
                yield cell, move.line, ids

    def _special_lines(
        self, root: str, cost: Json, identify: Identify
    ) -> list[tuple[Json, str | None]]:
        """Lines with one flaw each, and the sound lines that they refer to."""

        def diff(rule: str, *gates: int) -> Json:
            return {"rule": rule, "consumes": [f"{root}:{gate}" for gate in gates]}

        def selection(added: list[str], gain: int) -> Json:
            after = {field: count - gain for field, count in cost.items()}
            return {"parent": None, "number": 1, "removed": [], "added": added, "cost": after}

        sound = [diff(SWAP, 0, 5), diff(SWAP, 1, 4), diff(CANCEL, 6, 7), diff(CANCEL, 7, 8)]
        first_turn = len(KNOT) + len(TRIPLE)
        turn = self._gates[first_turn]
        wrong_turn = diff(SPLIT, first_turn) | {"angles": [f"{turn.eighths + 1}*pi/4"]}
        swap, other_swap, cancel, other_cancel, wrong = identify([*sound, wrong_turn])
        orphan = {"rule": SPLIT, "consumes": wrong["made"][1:], "angles": ["pi/2"]}
        return [
            *((line, None) for line in sound),
            (selection([cancel["id"]], 2), None),
            (wrong_turn, "the gate has another angle"),
            (orphan, "its parent is invalid"),
            (diff(CANCEL, 6, 8), "the gates are not neighbours"),
            (selection([cancel["id"]], 4), "the cost is false"),
            (selection([cancel["id"], other_cancel["id"]], 4), "the diffs overlap"),
            (selection([swap["id"], other_swap["id"], cancel["id"]], 2), "it closes a cycle"),
        ]
