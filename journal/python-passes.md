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
| Back | `apply_operation_back`, with one gate object for each distinct line (chosen) | 0.55 |
| Back | `QuantumCircuit._append`, then to a DAG | 0.27 |

The last is faster but is not stable API. The proof is checked in another process while the DAG is
rebuilt.

## Surprises

- I assumed that a pass sees the layout of a routed circuit. A Qiskit `PassManager` drops it unless
  the same run made it. The pass would then have undone the routing without a word. Calling the pass
  directly now carries the layout in; for a fresh pass manager the docs say to give `coupling`.
- `rz(a) rz(-a)` cancels, and binding `a` afterwards would fail. Such a parameter stays as a zero term
  of the global phase.
- pytket's own `get_commands` took 1.7 s for 100,000 gates on 250 qubits, and the export about 50 s
  for 500,000 on 1,250: listing grows with gates times qubits. `to_dict` is twice as slow. The one
  quick way (`_dag_data`, 0.4 s) is private, so the pytket pass is slow on wide circuits.
