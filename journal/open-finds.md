# Finds that are yet to be fixed

Testers, which are models, showed each on the real programs, with a control. Causes are from reading. Each gets an entry in `bugs/` with its fix. The README has the older open bugs.

| Tester's part | Trigger and effect | Cause |
|---|---|---|
| Fixes | A rerun replaces `a729cc34`'s result of a Quantinuum file, with 2 two-qubit gates, by one with 10 `cp`, and reports 0. A free layout refuses `rccx`. Both came with [keeping those calls](bugs/pytket-misread-cp.md), which stays, since pytket had read such results as other matrices. | `expand_written` in `circuit/src/qasm/lower.rs` makes them fences, which cost nothing. |
| Fixes | The catalogue is rolled back to before a deletion, or wiped while a node has missed one. The job is listed, and `status --wait` and `fetch` fail. | `Catalogue::learn` never forgets a deletion. |

## Leads

These have not been repeated with a sound control.

- Under 1,600 MiB, a batch with a dense Fourier transform gains nothing, where it gained 31% before [the bound on proofs](memory-of-proofs.md).
- A stale result with unsaved carried gain can beat later fresh reads.
- A job that `a729cc34` had deleted came back from `undelete` empty and stale, and `status --wait` passed.
- `fetch` calls a spare's result fresh while `store best` says stale. Spares may take the memory of new circuits.
- Nodes do not give the catalogue back its `Beginning` and `Creation` entries. Another cluster's folder `jobs` is untried.
- Twelve circuits with a cat state and no reset were only partly held.
- A `--rewrites` file of 68 MiB failed its input at `--time 3s`.
- The Slurm example gives no result if a machine dies in its second start.
- `verify` refuses `e74ece1`'s result of a file that redefines `s` and also has `bit s`.
