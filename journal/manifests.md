# Manifests and subfolders

**Problem.** A batch had one library, map and layout, so a suite for three devices needed three jobs. Subfolders were skipped in silence.

| Where a manifest comes in | |
|---|---|
| A `--manifest` option | Three commands and Python would each need it, and a run that forgets it ignores the maps with exit 0. Not built. |
| **As an input, and as `regraft.toml` in a folder** | One function lists inputs for all commands, so all got it at once. The options travel with the files. |

**Subfolders.** The release allowed `--out` inside the input folder, and old output folders lie there too. Reading those would optimise results as inputs. So a subfolder
with reports is left out, as is a circuit in a subfolder that has a proof beside it, which is what a killed job leaves. The refusal of an input in the output folder now covers every folder that a result goes to.

Unfinished files stay at the top of the output folder. In each subfolder they would need an open lock file, and the next run would have to search the tree for a killed one's.

The same pass made a Qiskit `Target`'s errors count. Once the search is over, Qiskit's `VF2PostLayout` moves the result to the live qubits of lowest error that run the same gates.
That never costs a gate. Weighing errors in the race of layouts would also compare routes of other shapes, and is not built.
