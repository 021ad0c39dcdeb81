# Four wrong assumptions about the outside

| Cause | Fix | Cost | Test |
|---|---|---|---|
| The memory ceiling counted swap, which resident size never includes, and `sysinfo` does not read `memory.high`. | Swap is left out. The least `memory.high` up the tree counts. | A batch that fitted only with swap is now over the limit. | `the_least_memory_high_above_a_process_counts`, on made-up files. No machine with swap or that controller was tried. |
| `pytket>=2` had never been run on 2.0, whose `OpType` cannot be indexed. | The bound is 2.8, and CI runs the pass's tests on 2.8.0. Mending the import was not enough: 38 of 40 tests then failed on 2.0.1, for other things that it lacks. | Older pytket must be upgraded. | `.ci/run` |
| The Slurm example relied on a trap that `KillWait` cuts short, while its nodes were stopped too. Its allocation ignored TIME. | Slurm signals the script two minutes early, and it stops the client before the nodes. A TIME that does not fit is refused, since only an administrator can extend a job. | TIME takes only `d`, `h`, `m` and `s`. A plain `scancel` is still bound by `KillWait`. | `slurms_early_signal_has_the_client_write_while_the_nodes_run`, with stand-ins for Slurm. With the old script it hung. |
| An empty coupling map allowed no pair, so each circuit was blamed. | The map is refused by name. | A circuit with no two-qubit gate needs `--coupling input` in its place. | `a_coupling_is_checked_when_given` |
