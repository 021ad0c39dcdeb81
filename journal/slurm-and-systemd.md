# The Slurm and systemd examples, tried

## Slurm

The script ran under Slurm 22.05, with one, three and six `slurmd` on the loopback of one machine. An
undisturbed job worked at once. Faults did not leave the disks clean, because the script removed the
replicas with a last `srun`:

| Case | With a last `srun` | With `--task-epilog` (chosen) |
|---|---|---|
| Undisturbed | Clean | Clean |
| One of six machines set down | Results valid; `srun` complains that the allocation has shrunk | Results valid, clean |
| `scancel` | Results valid; the job has expired, so every replica stays on disk | Results valid, clean |

Removing that `srun` showed a second fault, which its slowness had hidden. On `SIGTERM` bash runs its
trap without waiting for the command in the foreground, so the job ended before the client had written
its report. The client now runs in the background, where `wait` covers it.

All the `slurmd` shared one disk, and none was really cut off.

## systemd

**The units have still not run under a live systemd.** The test machine was not booted with it, and
`systemd --user` refuses to start there. `systemd-analyze verify` accepts all three. Their commands ran
as an unprivileged user, with the paths moved under a scratch folder: a node, and three nights in a row,
the last stopped by `SIGINT`. Each night deleted the job before it. The first logged an error for the
missing report, and no longer does. `ProtectSystem`, `PrivateTmp`, the restart and the timer are untried.
