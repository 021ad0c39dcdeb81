# Testing the promises: a simulation and a model check, and why both

## The simulation

It passed its first 400 seeds the first time it ran, and then 100,000. It has found no bug in the
store. That is suspicious in itself, so the planted bugs matter more than the passes.

I chose a plain seeded loop over `turmoil`: the replica has no sockets or clock to fake, and the hard
part is the disk. Three choices were made for sensitivity:

- **Count copies, and do not wait for a loss.** To lose a record under "save at two", exactly the two
  holders must be wiped within milliseconds. So the run opens copies of all five disks, as a power loss
  would leave them, and counts.
- **Each seed has only about half of the kinds of fault**, and its own pace of repair. With all of them
  always on, the group would mostly be down and have nothing to get wrong. The test also demands a
  minimum of saved diffs, lost disks and stale reads, so that it cannot go quiet unnoticed.
- **Tiny limits**, drawn for each seed, so that 90 diffs meet eviction, push-back, paging and the disk index.

| Planted bug | Seeds of 400 that catch it | Steps in the model's counterexample |
|---|---:|---:|
| Acknowledge before the sync | 263 | outside the model |
| Show an orphan | 279 | outside the model |
| Skip the cycle check | 277 | outside the model |
| Save at two | 222 | 6 |
| Skip catch-up | 263 | 8 |
| Copy from any three peers | 6 | 8 |
| Keep acknowledgements from before a restart | **0** | 7 |

The last row is the lesson. The simulation, with a dozen lost disks in every run, did not once see the
subtlest rule missing: it needs a wipe and a whole catch-up between two acknowledgements of one record.
The model check finds it in seconds. The 100,000 seeds should not be read as evidence for that rule.

## The model check

A separate abstract model would check my idea of the protocol and not the code. So the two decisions,
"saved" and "caught up", live in one small type with no I/O (`roster.rs`), and the model drives that.
The cost is a bigger state space.

| Bounds | States, with seats in a fixed order | With symmetry |
|---|---:|---:|
| One restart, one late acknowledgement | 33,811 | 5,143 |
| All five restart | 10,268,087 | 1,031,797 |
| Two restarts | unfinished after 200 s | 6,807,798 (194 s) |

My first try at symmetry, disturbing the seats in order, was the left column: it removes little,
since the replicas also differ by what they have heard. The right column hashes the least of the 24
renamings of a state.

A network that may deliver any old message at any time was out of reach. A question and its answer are
one step, one acknowledgement may be late, and after a blackout the replicas catch up one at a time.
Interleavings beyond that are covered only by the simulation.

## Fuzzing

Mutated requests go to a live group of two, and mutated peer messages to a live replica
(`REGRAFT_FUZZ_ROUNDS=3000`: nearly 5 million mutated requests). They found nothing. Writing them did make me
see that a version vector out of order would send a fetch past the end of the log, which looks like
damage and stops the node. Such vectors are now refused when they are decoded.

## After the fix to catching up

All four older bounds hold with [copies that must be recent](four-of-five.md#an-older-hole-that-this-search-found), on four busy cores:

| Bounds | States at `b029919` | Now | Time |
|---|--:|--:|--:|
| `--restarts 2 --late 0` | 6,807,798 | 2,824,709 | 217 s |
| `--restarts 0 --blackout --late 1` | 4,802,480 | 169,163 | 5 s |
| `--restarts 2 --late 1 --quick` | 358,872 | 303,723 | 28 s |
| `--restarts 3 --late 0 --quick` | 2,656,646 | 1,955,435 | 91 s |

The second has two reductions, which apply once a blackout was the last fault. Catching up then asks of a status only whether it lists all five starts, and which
it lists of its own seat, so the rest is not hashed. And once three hold the record and have denied nothing, no step can break a promise, so one path is followed.

## A blackout with stale replicas

Those reductions did not do: it had not ended after 27 core-minutes. A replica that goes on stale gives up its turn, so all five catch up side by side, and
the product of what each has heard is the state.

| Option | |
|---|---|
| Keep the turns | Finishes, but leaves out the very interleavings that found the last hole |
| **Follow the first replica that might go wrong** (`--straggler`) | 5,532 states, in under a second |

Until some replica catches up without the record, none that lacks it is caught up, and one that asks a holder is safe for good. So what the others have heard
cannot matter, and they may claim to know any starts. The replica's real `Roster` never catches up against that, and it does with each of three planted bugs.
The argument is by hand, and covers a blackout after the save. One *before* the save, with an old acknowledgement still on its way, rests on what each
peer knew when, so it cannot be cut in this way. That case is checked only without stale replicas, and by the simulation.
