# Uniting two lines

**Problem.** *The release*, `bfebd4b7`, had about 190 fixes. *The fleet line*, `296f3b10`, had control, repair, a thin client and a better search. They parted at `a729cc34`, and a plain merge has 342 conflicts.

**Method.** The union began as the fleet line's tree, with both as parents. The release's changes were brought to it in eight parts, and the workspace compiled after each step.
The fleet line decides where code lives and how the cluster works. The release decides stored bytes, the wording of results, and what `verify` accepts.

| Part | What |
|---|---|
| [1](part-1.md) | Circuits, OpenQASM, rules and Python |
| [2](part-2.md) | The checker, `verify` and the promise check |
| [3](part-3.md) | Search, extraction, stewards and regions |
| [4](part-4.md) | Layouts, reports and the last check |
| [5](part-5.md) | Local runs, output folders and `--from` |
| [6](part-6.md) | The store, nodes, workers and the simulation |
| [7](part-7.md) | The cluster's client, and `status` |
| [8](part-8.md) | The import, and deletion |

## Nothing lost in silence

Git takes every fix for merged. So `python3 journal/union/missing.py tests` lists each test of either parent that neither exists nor has a row in `tests-*.tsv`. It lists none.

`missing.py lines` lists about 5,300 lines that the release added and the union lacks, of 14,700 at the start. Most are the catalogue, the spares and their tests. Each part's file says what reading it found.
Part 7's 800 were at first read only through the release's diffs, and two bounds on memory were missed that way.

Two readers who had written none of it judged the successors, and the tests that kept their names and changed: [part 1](review-of-tests-1.md) and [part 2](review-of-tests-2.md). Their verdicts are model-labelled.

| | Read | As strict, or made so | Weaker | Doubtful |
|---|--:|--:|--:|--:|
| Successors | 259 | 198 | 52 | 9 |
| Changed under the same name | 126 | 114 | 9 | 3 |

Two weaker tests hid bugs. Most were then made as strict, and [a third reader](review-of-tests-3.md) has counted those that are not. After the mends, [part 3](review-of-tests-3.md) counts 35 of the weaker ones, and 2 doubtful.

## Measured at `7054ca74`

**The count.** 30 generated circuits of 470,000 gates (`--seed 9107`), the imported `Nam_4_4` library, eight nodes of four threads on 32 idle cores, `--time 60s`. The builds ran in turn. All results verified, and none was stale.

| Two-qubit gates left, of 218,186 | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| The fleet line | 96,778 | 96,676 | 96,270 |
| The union | 96,256 | 96,271 | 96,238 |

**CI** took 1,300 s, and failed on three tests. Each was a bug in the product: a [metric that stood still](../bugs/tries-stood-still.md), a `fetch` that did not count barriers, and a final result that hid a lost majority.

**Scripts that showed earlier bugs,** on a loaded machine. Those that read the catalogue's line or wait for a deleted job's folders to go were adapted.

| Of | Run | Hold | Fail | Could not set up, or timed out |
|---|--:|--:|--:|--:|
| `a729cc34`'s bugs that the release has fixed, and ten newer ones | 150 | 141 | 2 | 7 |
| Earlier releases' bugs | 98 | 80 | 3 | 15 |

- `slow-takeover` was a regression, and is [fixed](../bugs/owner-died-with-its-steward.md).
- `carried-circuit-never-moves` and `group-cannot-move` count a move by `rounds`, which a repair no longer raises. The search goes on in both: with three of a group's replicas killed, gain resumed after 19 to 23 s, and on the release after 13 to 17 s. `group-cannot-move` misses its set-up on the release.
- `moved-folders-undo-a-deletion` counts a hidden job's folders as a fault. `documented-proof-format` fails on the release too.
- `one-upgraded-folder-outvotes-four` counts as holding once it follows the refusal of `cluster recover`: it stops the one node, and recovers.

A [first trial under faults](first-trial.md) had 24 nodes lose a zone, upgraded a cluster of the release, and found four bugs. A [second](second-trial.md) tried the mends.

## What went wrong

- A squash onto a newer base undid another part's commit in silence. Six tests failed for it.
- Removing unused compiler caches while builds ran broke one build.
- Eight builds shared 32 cores, and took up to a quarter of an hour each. So most new cluster tests ran fewer than 20 times, and few were run without their fixes. Each part's file has its counts.
  Of the tests of [founding](../founding-token.md), [confirming](../bugs/control-confirmed-on-two-disks.md) and [recovery](../bugs/recover-adopted-an-undone-upgrade.md), none ran ten times, and only those that were ported ran without the fixes.
