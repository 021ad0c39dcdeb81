# A cancelled Slurm job lost all its gain

**Found by** running the example under Slurm 22.05.

**How it showed.** After `scancel`, every result was its input, with advice to `fetch` from a cluster that no longer existed.

**Cause.** Slurm sends `SIGTERM` to the nodes and the client at once. That was harmless while the client held the best so far. Now it must ask the nodes, and they had gone.

**Fix.** The script starts its nodes with `--ignore-sigterm`, and stops them once the client has written. `scancel` takes no signal for a job that is cancelled, so that goes through `srun`.
Without this last step the nodes stayed until `KillWait` had passed, and the folder with the keys was left behind.

`env --block-signal` works as well and needs no option, but it needs coreutils 8.31, which many clusters lack.

**Cost.** `srun` prints an error for each node after a cancellation. A batch that takes longer than `KillWait` to write still loses the rest.

**Test.** `a_cancelled_slurm_job_keeps_its_nodes_until_the_client_has_written`, with stand-ins for Slurm.
