# The work towards 0.3.0, and why it is not in the tree

`296f3b10` holds that work as one commit. `7cfad669` returns the tree to `a729cc34`. `7e65159b` then removes the crates `consensus`, `control` and `controller`, which no program
of `a729cc34` runs and which have [known holes](control.md). The entries under "Control" describe its parent.

## What was built, and what it measured

Control ran on the nodes, and healed groups. Owners moved from the client to the nodes, with `submit` and priorities. It also had native `rzz`, bounds on depth, manifests, circuits in pieces, and a crate for OpenQASM.
Its own `journal/` has each design. These figures are from its developers' notes, of one run each.

| Run | Outcome |
|---|---|
| A night on 400 machines, with power losses, a partition and 40 machines destroyed | 6,473,103 two-qubit gates left: 2.3% fewer, for an aim of 5%. All were final at 1,190 s, and verified. |
| Ten nights on 999 machines, with a zone destroyed | 67,512,390 of 144,007,976 left. All 3,000 were final at 1,198 s. Groups were whole again after 147 s. |
| `submit` of a night | 4.2 s and 261 MiB, where the client of `a729cc34` holds 6 GiB |
| A new leader of control | 2.3 to 2.8 s |
| Routed circuits | 8.9% fewer, for an aim of 15% |

## Why it was refused

CI failed three times, on five tests that `a729cc34` has too.

| Time | Tests | Cause |
|---|---|---|
| First | `idle_groups_hold_no_file_and_no_thread` | [A trickle of work kept all threads](bugs/threads-kept-by-a-trickle.md) |
| | `a_circuit_that_the_nodes_lack_the_memory_for...` | A node ran out of address space. |
| Second | `a_dozen_seeds...`, `a_seed_replays_exactly...` | [Open files](bugs/simulation-ran-out-of-files.md) |
| Third | `a_deletion_leaves_the_library...` | [A race in the test](bugs/library-test-raced-the-scrub.md) |

## Its bugs

It has 31 new entries in `journal/bugs`.

| Entries | In `a729cc34` |
|---|---|
| `threads-kept-by-a-trickle`, `pid-file-stayed-empty`, `shuffle-gave-two-gates-one-time`, `stacks-unproved` | Yes. Each is ported. |
| `routed-circuits-ended-stale`, `heaps-took-the-address-space`, `no-standby-after-a-job`, `out-of-memory-left-no-report` | The same code is there. Each has its own entry here once it is fixed. |
| `half-removed-group` | Yes. It went with setting deleted groups aside, which is one rename. |
| `results-gone-back`, `unused-group-called-lost`, `waiting-to-be-placed` | The like showed in `status`, and in placing many files. Each has its own entry here once it is fixed. |
| `library-taken-for-present` | No, by reading. A greeting renews what a client remembers after 15 s, and a refused root is sent again whole. |
| `periods-stopped-at-a-loss` | No, by reading. |
| The other 17 | No, by reading. They lie in control, in owners on nodes, or in the thin client. |

The deadlock among its simulator's tests came from its own wait for open files.
