# Files that users' tools write

## The problem

An outside review fed us the exports of Qiskit, Braket, Quantinuum and PennyLane. One `for` loop, pragma or `0x10` got the whole file refused, and a
Braket file that we did read came back with an include that Braket rejects.

## Blocks and classical code

| Option | Verdict |
|---|---|
| Parse all of OpenQASM 3 with a library | The reader is trusted by `verify` and reads 5 million gates a second. A syntax tree of the whole file costs both. |
| Unroll loops | Changes the program's shape and size, and does nothing for `while` |
| A typed parser for each construct | We need none of their meaning |
| **Copy tokens, and collect every wire that they could touch** | One file. A mistake can only fence too much, as long as each name is accounted for, so an unknown name is an error. |

The flat reader goes first, and says *not flat* where it meets a variable or a keyword; only then is the statement read again as a copy. Falling back on
*any* error would have turned `cx q[0],q[0]` into a fence. And the flat spelling of `if` had to stay: fences are numbered by their sorted text, so another
spelling would have broken released proofs.

All variables share one hidden wire. A wire for each would let unrelated loops pass each other, which removes no gate.

A pragma fences every wire, including those declared after it. Our first thought was to fence those known so far, but the result declares all registers at the top,
so it would not have read back as the same circuit. Such a file is read twice.

## Modifiers

Lowering a control call by call is exact but costs about six times the `cx` for each level. So we use a standard gate where there is one, open one control, and keep the rest
as fences. A control turns a global phase into a real one, which showed two traps. Editions of the language disagree on the phase of `U`, so `ctrl @ U` stays a fence.
And a file's own `x`, recognised as the standard one up to a phase, must be opened as it was written.
400,000 mutated files, each read, written and read again, found a third trap that our tests had not: a result that keeps `ctrl(2) @ rzz` also defines `rzz`, and that
definition was then opened on the way back in. A definition with exactly the standard phase now counts as the standard gate under modifiers too.

## Dialects

The frame's declarations are computed as for a standard reader, and the dialect only says which of them to leave out and how to spell a gate. So equality does not depend on
it, and a released result with `stdgates.inc` still matches its Braket input.

Testing against the real tools found what reading their manuals had not:

- Braket leaves a qubit with no gate out of its state vector, even a declared one. When `h; h` cancelled, the result had half the amplitudes. Such a qubit now gets an `i`.
- `hqslib1.inc` defines `cu3` without the control's phase and `c3sqrtx` with the opposite sign, while pytket writes them with the usual meaning. They stay as fences, which is right for both.
- Braket's own tools are no oracle for modifiers: `to_unitary` and the simulator disagree on `negctrl @ ctrl @ x`, and the simulator's answer for one of our
  *inputs* changed (fidelity 0.958) when an idle qubit was added. The test uses the simulator without one.
- Qiskit's `gate global_phase(p0) { }` and `let a = {..}` are refused by the reference parser. We read them.

## PyZX

PyZX 0.10.10 treats `pi` as a marker: if it occurs, the whole expression is in half turns. We tried `pi/2+0.3`, `0.3+pi/2`, `(pi+0.6)/2` (all read as 0.8π), and
`pi*(0.5+0.3/pi)` (refused). Two gates would work, but the result would not be the circuit that was proved, and would have more rotations than it reports. It is listed among the other readers' faults.
