# Finds that are yet to be fixed

Testers, which are models, showed each on the real programs, with a control. Causes are from reading. Each gets an entry in `bugs/` with its fix. The README has the older open bugs.

| Tester's part | Trigger and effect | Cause |
|---|---|---|
| Fixes | A stored group's spare is ahead, and `store best` gives 12, fresh. With the spare cut off it gives 14, fresh. | `Sources::outdo` takes a silent spare as not ahead. |
| Fixes | Deleting a running job holds its client for 9.5 s, not 1.7. Ctrl-C takes 14 s on a slow link. | The wait for a cluster that answers is counted anew for each step. |

## Leads

These have not been repeated with a sound control.

- A job that `a729cc34` had deleted came back from `undelete` empty and stale, and `status --wait` passed. Two tries did not repeat it.
- Spares may take the memory of new circuits.
- The Slurm example gives no result if a machine dies in its second start.
- One carried, cut circuit stayed stale after a partition had healed. A restarted node dropped a confirmed tombstone, though the job stayed deleted.
- A batch of 20 circuits behind an uplink of 150 kB/s gains almost nothing.
- At load averages of up to 500 on 32 cores, 22 of 112 jobs overran `--time`, and 77 of 2,685 saves were `unknown` with three sound replicas.
- Braket refuses the result of OpenQASM 2 that has no include, and has `ecr` or `iswap`. A free layout can leave a `ccx` whole. Qiskit disagreed on two files with `ctrl @` on their own `rz`.
- With a kept layout, one input `cx` against a one-way map drops the map's directions with no warning.
- One of 20 routed batches left a core busy.
- Aer refuses the Qiskit pass's result for a definition that stores to a register. Conditioned Quantinuum calls that are kept count as no gate.
- With dead wardens, 6 of 100 circuits were not searched in 30 s, in one run under load.
