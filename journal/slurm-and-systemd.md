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

### Again, with jobs that the cluster owns

The same Slurm and six `slurmd`, with spaces and accents in the folders' names. Every result verified, and no replica or key was left.

| Case | Outcome |
|---|---|
| Undisturbed, on one, two and six machines | Final results |
| One of six machines set down | Final results, on time |
| A TIME that does not fit | Refused, with the `--time` to give |
| `scancel --batch --signal USR1`; Slurm's own signal before the time limit | The best so far, final |
| `scancel` | At first [the bare inputs](bugs/slurm-cancel-lost-the-gain.md). Now the best so far, 3 s later. |
| The same with `KillWait=1` and 540,000 gates | The best so far: Slurm allowed a few seconds more than that. A kill in mid-write was not reached. |

## systemd

`systemd-analyze verify` accepted all three units, and their commands worked by hand. That missed three
faults, which showed under systemd 252 in an emulated Debian 12 machine. The units were installed by the
commands in their comments, for a cluster of one node. The batch was `examples/adder.qasm`, with a shorter `--time`.

| Case | At first | Now |
|---|---|---|
| The node gets `SIGTERM` from outside systemd | It stayed down, since `Restart=on-failure` counts that as a clean exit | `Restart=always`: ready again |
| `systemctl stop` during the batch | Result valid, but exit code 130 marked the unit as failed | `SuccessExitStatus=130`: valid, and not failed |
| The node's data folder | Every user could read the circuits' logs, with no key | `StateDirectoryMode=0700` |

The nightly service also had no commands to install it, and now has. The rest needed no change:

| Case | Outcome |
|---|---|
| `enable --now`, with `ProtectSystem` and `PrivateTmp` | The node is ready |
| `SIGKILL` to the node | Restarted and ready |
| `systemctl stop` of the node | It stays stopped |
| The clock set to just before 02:00 | The timer starts the batch, which deletes the job before it, and is armed for the next day |
| A reboot during the batch | The result verifies, and the node comes back with the job |
| A night with the node down | The unit fails with 2. The earlier result still verifies, and the next night deletes its job |
| One malformed circuit | The unit fails with 1 and names it. The other result verifies |

We expected the reboot to need `After=regraft-node.service`. The node did stop first, but the client wrote its
checked best three seconds later, so the units have no such order.

The machine had only loopback. Several machines, a slow network at boot and the stop of a large batch are untried.
