# The Python passes

## A program in a wheel, not an extension module

An extension module would save writing and reading a file, which is about 0.1 s for 500,000 gates. The
time goes elsewhere, in making one Python object for each gate. A subprocess gives one wheel for every
Python version, the same behaviour as the command line, and no second set of bindings.

## Our own text, not the compilers' exporters

Going through `qasm3.dumps` and `qasm3.loads` loses what a pass must keep: the global phase, the
identity of parameters, custom operations and variables. It also needs another package to load.
pytket's `to_dict` keeps everything but rounds angles to 15 digits. So the passes write one line for
each gate themselves. Any other operation stays in Python, and travels as a `delay` whose length is
its number, with classical wires as spare qubits. That is valid OpenQASM 3 and needs nothing special
in the program.

CPU seconds for 514,000 gates in Qiskit 2.6.3:

| Step | Way | Seconds |
|---|---|---:|
| Out | Walk the DAG's nodes (chosen) | 0.51 |
| Out | Convert to a circuit and walk its data | 0.52 |
| Back | `qasm2.loads`, then `circuit_to_dag` | 1.71 |
| Back | `QuantumCircuit.from_instructions`, then to a DAG | 0.95 |
| Back | `apply_operation_back`, with one gate object for each distinct line (chosen at first) | 0.55 |
| Back | `QuantumCircuit._append`, then to a DAG | 0.27 |

I took the last for private API, wrongly: see below. The proof is checked in another process while the
DAG is rebuilt.

## Looking for a way with no Python work for each gate

The Qiskit pass added 2.6 s to a 10 s run, and the aim was under 1 s. I expected one of Qiskit's
Rust-backed serialisers to get there. None does. CPU seconds for the generated circuit of 500,000 gates
on 1,250 qubits, on a shared machine where one figure could vary twofold, so rows of one group were
measured together:

| Group | Way | Seconds |
|---|---|---:|
| Out, whole | `topological_op_nodes` and dropping the nodes, with no other work | 0.59 |
| | The same, and a cache of operands keyed by the tuple of qubits | 1.12 |
| | The same, and one `%` format of the whole file | 0.94 |
| | The same, and each qubit looked up by its hash (chosen) | 0.84 |
| | `to_circuit`, and the same loop over its data | 0.79 |
| | `to_circuit` and `qasm3.dumps_experimental` | 0.76 to 0.91 |
| Out, other | `qpy.dump`, after 0.29 for `to_circuit` | 1.19 |
| | A loop in C over the C API, without making any text | 0.35 |
| Back, all 500,000 | `qasm2.load`, before 0.27 for `circuit_to_dag` | 1.92 |
| | `qpy.load`, likewise, not counting the making of the bytes | 0.37 |
| | `QuantumCircuit._append` of ready instructions, likewise (chosen) | 0.22 |
| | `from_instructions`, likewise | 0.76 |
| | `apply_operation_back`, with the cycle collector on and off | 1.35, 0.66 |
| Back, 292,000 | A loop in C over the C API | 0.05 |

- Half of the way out is Qiskit's own sort of the DAG, which even C pays (0.24 to 0.30 s). `op_nodes`
  skips it (0.11 s), but its order is causal only until some pass substitutes a node, and there is no
  cheap way to tell.
- The cycle collector mattered more than the loop: collecting the `params` of all nodes took 0.64 s
  with it and 0.05 s without. It is paused during both conversions.
- `_append` is in Qiskit's public reference, as the unchecked fast path.
- A node makes new objects for its qubits, so a dictionary keyed by qubits calls `__eq__` on every hit.
  Keys that are hashes avoid that. The pass checks first that the circuit's qubits hash apart.
- The route through `to_circuit` loses the DAG's edges, which say what a condition reads.
- `CircuitInstruction.replace(params=...)` is four times as quick as making a gate, but the
  instruction's `operation` then still shows the old angle. Not used.

On a quiet machine, median of three (`python/benchmarks/pass_overhead.py --only qiskit --threads 8`):

| | Out | Back | Added | Whole pass | Whole `PassManager.run` |
|---|---:|---:|---:|---:|---:|
| `4a79daa` | 1.33 | 1.23 | 2.56 | 11.70 | 11.99 |
| `201a7f7` | 0.99 | 0.78 | 1.70 | 10.88 | 11.23 |

With the quicker `verify` of `77edc2e`, one run of each on the shared machine, side by side, added 1.46 s
against 2.50 s. With every angle a distinct decimal the caches miss, and it was 3.1 s against 3.9 s.

**That misses 1 s.** Only native code on the C API would reach it: about 0.35 s out, and back as long as
`verify` takes, then 0.55 s. I did not ship that. The wheel would need a shared library beside the
program, which maturin's `bin` layout does not build. Kept operations and parameters would need a second
path, and the pass would be tied to an interface that is much younger than the Python one. The C
loops were a dozen throwaway lines.

## pytket: the graph, with tags for angles

Every listing that pytket offers walks the circuit in slices and pays for each wire in each slice. The
generated circuit is 35,676 deep and 1,250 wide.

| Way | First 100,000 gates | All 500,000 |
|---|---:|---:|
| `get_commands` | 3.0 s | 83 s on a busy core; the pass's whole way out took 52 s |
| `to_json` | 3.6 s | |
| `commands_of_type(CX)` | 5.4 s | |
| `utils.Graph` | 0.8 s | 4 to 7 s |
| Back: `from_json` | 1.3 s | |
| Back: `add_gate` with ready operations (chosen) | 0.17 s | |

So JSON loses both ways. The graph is quick, but prints angles to six digits.

- `ops_of_type` has exact angles, in the order of a hash set. Matching them by their printed form
  fails on real circuits: 56 of the benchmark's 2,622 angles collide, since -2^-20 prints as 4.
- Stripping the `cx` from a copy makes it shallow, and its commands give each wire's angles: 14 s, and
  only for circuits whose one two-qubit gate is `cx`.
- Chosen: `RebaseCustom` hands each rotation's exact angles to a callback, which returns a `U3` whose
  three short angles spell a number. The tag travels with the gate, so no order is relied on. It takes
  5 to 10 s, mostly in the two copies that any pass makes.

My first version lost `Phase` gates, which lie on no wire. Every test of the pass now runs both ways,
and the one that compares matrices caught it. Circuits with boxes, conditions or named groups, and narrow
ones, still use `get_commands`.

On the shared machine the pass went from 52 s out and 12 s back to 26 s and 12 s; in a
later pair of runs side by side, from 38 s and 7 s to 17 s and 9 s. A
`CustomPass` that does nothing costs 6 to 14 s of that, in pytket's copies of the circuit; our own way back is 1.8 s.

## Surprises

- I assumed that a pass sees the layout of a routed circuit. A Qiskit `PassManager` drops it unless
  the same run made it. The pass would then have undone the routing without a word. Calling the pass
  directly now carries the layout in; for a fresh pass manager the docs say to give `coupling`.
- `rz(a) rz(-a)` cancels, and binding `a` afterwards would fail. Such a parameter stays as a zero term
  of the global phase.
