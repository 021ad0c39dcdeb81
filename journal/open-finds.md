# Finds that are yet to be fixed

Testers, which are models, showed each on the real programs, with a control. Causes are from reading. Each gets an entry in `bugs/` with its fix. The README lists all open bugs.

| Tester's part | Trigger and effect | Cause | Tried |
|---|---|---|---|
| Operator | A job is deleted while its groups are founded, one machine is replaced, and it is had back. Every node stays `stale`. No data is lost. | A log that was set aside before its first sync counts as damaged. | Nothing |
| Record | Connections of a live client are reset during its uploads. Nodes with room for one circuit took up to 14, and a replica stopped in two of four runs. | The [fix for a killed client's claim](bugs/killed-clients-claim-stood.md) frees a claim with its connection. | Nothing. That fix stays, since the old bug failed the next job after any kill. |
| Connectors | A shorter rerun replaces a routed `rzz` result of 938 gates with one of 992, and keeps a copy. | `objection` in `earlier.rs` refuses a result that is both unlowered and placed. | Nothing |
| Connectors | 40 `RZZ` and one `rccx` give 84 gates under a free layout, and 48 with `ccx`. | The reading that lowers `rccx` sets no baseline. | Nothing |
| Final checks | `checks full` once said that `orphan-moved` had lost 120 diffs. Its record shows that they were added. | Late gain was carried on between two final views of `Group.settle`. The check is wrong. | Nothing |

## Leads

These have not been repeated with a sound control.

- Spares may take the memory of new circuits.
- One carried, cut circuit stayed stale after a partition had healed.
- A backup from 0.2.0 that lacks `inputs` may leave no doubt on a job that was deleted since.
- `verify` refused one result of `a729cc34`, a syndrome circuit on a one-way map, for a gate against a pair.
- The limit on a proof's work leaves out lemmas' steps, the last sum of phases, and rewrites that a key holder saves to a replica.
- A batch of 20 circuits behind an uplink of 150 kB/s gains almost nothing.
- At load averages of up to 500 on 32 cores, 22 of 112 jobs overran `--time`, and 77 of 2,685 saves were `unknown` with three sound replicas.
- One of 20 routed batches left a core busy.
- `--from` carries nothing from a routed `rzz` result. On a one-way map, a rerun calls its earlier result worse than its input.
- A pytket circuit on nodes with gaps can stay off the map, since pairs mean positions.
- PennyLane refuses `U` in the result of a file that defines gates from it. With `--rules rz-sx-x-ecr` and no include, Braket, PyZX or PennyLane refuse some results.

Two leads did not repeat: a dropped tombstone, in 103 deletions, and `status --wait` passing after `undelete` of a job that `a729cc34` had deleted.

The [checks of 0.3.0](checks-of-0.3.0.md) left three more leads. A node twice logged that the catalogue had lost entries, though no loss showed. One recovery after damage and a blackout took 42 s.
By reading, `store best` of a region records no cost.
