# Listing a wide pytket circuit

**Problem.** The pytket pass added 27 s for 500,000 gates, where Qiskit's adds 2 to 3. On 200 gates both add under 0.3 s, and on 20,000 under 1 s.

For 150,000 gates on a busy machine, in seconds: pytket's own copies and comparison around any custom pass 4.0, its graph 2.4, our copy 1.3, the rebase to numbered tags 3.2, the walk 1.8 and the rebuilding 1.0.

| Option | |
|---|---|
| Take exact angles from `ops_of_type`, in the order of the graph's nodes | My guess, from a circuit of two gates, was wrong: the order is that of a hash table. |
| **Look angles up by their six-digit descriptions, and copy and rebase only if two are alike** | 120,000 gates of arithmetic: 7.5, 6.8 and 6.8 s of Python's processor time become 4.3, 4.6 and 4.0. |

A circuit with hundreds of distinct angles mostly has two alike, as the benchmark's does, and gains nothing. Nor did a shallow one in `ZZPhase`: 9.5, 7.7 and 7.6 s against 9.5, 8.3 and 8.0.
A pass that changes nothing is slowest, since pytket then compares every command: 32 s for 200,000 gates, with any custom pass.

## Choosing by shape, not width

The graph was read from 200 wires on. [Timing every interface](interfaces-timed.md) on a new circuit of 400 wires showed that pytket's own listing would have taken half as long.
Seconds for 45,000 gates, where a step is one wire in one layer:

| Wires | Steps for each gate | pytket's listing | The graph | A rebase before it |
|--:|--:|--:|--:|--:|
| 400 | 1 | 0.3 | 0.5 | 1.5 |
| 3,000 | 1 | 0.9 | 0.6 | 1.6 |
| 400 | 26 | 0.7 | 0.5 | 1.5 |
| 150 | 100 | 1.9 | 0.5 | 1.5 |
| 400 | 133 | 2.8 | 0.3 | 1.5 |

| Option | |
|---|---|
| Ask for `depth()` | It takes as long as the listing. |
| Take the depth from `get_resources()` | Quick, but 2.8.0 crashes on an operation with no wire, and 2.18.5 raised on a small random circuit. |
| **List, count the layers on the way, and give up if the rest would be slower than the graph** | It reads no clock, so results repeat. A circuit that starts dense and thins out, as the benchmark's does, wastes the start. |
| Match the rebase's calls to the graph's nodes by their order, with no tags | It would save about a fifth on the benchmark. But pytket promises no order, and another would swap two close angles unnoticed. |

The rebase now runs in a `CompilationUnit`, which saves one copy and leaves the circuit alone. That allows a plain function, `regraft.pytket.optimize`, around which pytket makes no copies.
Seconds of Python's processor time, side by side on a machine so busy that the benchmark's 27 s took twice that:

| Circuit | The pass before | The pass | The function |
|---|--:|--:|--:|
| 300,000 gates of arithmetic on 400 wires | 28.2, 26.1, 24.9 | 21.6, 21.2, 17.9 | 13.7, 13.2, 8.7 |
| The benchmark's 500,000 on 1,250 | 53.7, 53.9, 52.3 | 48.8, 56.9, 52.6 | 33.0, 36.4, 31.3 |
| 60,000 in dense layers on 400 | 11.1, 7.6 | 4.5, 3.3 | |
| 60,000 in a chain on 150 | 9.0, 5.6 | 2.4, 1.3 | |

**The pass gains nothing on the benchmark**, and stays about ten times as slow as Qiskit's. Most of what is left is spent inside pytket.

## The floor

Seconds of processor time for the benchmark's 500,000 gates, in one run on a machine so busy that the pass took 42.7 and not 27:

| Part | Seconds | Whose code |
|---|--:|---|
| Copies around any custom pass. One that only returns a ready circuit took 12.0. | 11.9 | pytket's |
| The rebase to tags | 10.9 | pytket's, but for a cached callback |
| Its graph | 6.0 | pytket's |
| The walk and the text | 4.3 | Ours |
| `add_gate` for the result | 3.4 | Mostly pytket's |
| The listing that is given up | 3.4 | Mostly pytket's |
| Looking for angles that are alike, and the rest | 2.8 | Both |

So three quarters go into four calls of pytket that this design needs. No pass can get under the copies and `add_gate`, which are 36%, or about 10 of the 27 s. That is three times the whole of Qiskit's pass.

The profile did show a fixed cost. `pytket.utils.graph` loads SciPy's statistics and more, and only wide circuits need it. `import regraft.pytket` took 3.0 to 3.4 s of processor time, and now takes 0.7 to 0.8 (three runs each).
The benchmark itself had stopped working when `optimize_listed` got another argument.
