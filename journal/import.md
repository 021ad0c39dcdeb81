# Importing the clusters of earlier releases

## The problem

Control has replaced the catalogue, and a result is now a stored pair of files. A cluster of 0.2.0 has neither. It has a grow-only set of notes, a tree of
rounds in which rivals may both have gained, spares that stand in for lost groups, and no text of any input. Stored data must open whole, and the operator
should only stop and start. We also wanted all of that old mechanism out of the living crates.

## How the jobs get into control

| Option | For | Against |
|---|---|---|
| Commands after founding | No hook in the founding | A half-imported cluster is visible, and needs a mark and a resumption. A node that has had orders takes a new seat for a new group, and would not catch up. |
| **The first state** | One atomic step, from a pure function. Nothing is written before it. | The founder must hear the old logs first. |

Only the second was built. An old job's key is a hash of its ID, with an epoch to itself. So a node that returns a month later tells from control's usual list
whether an old folder is of a deleted job, and no tombstone is imported. A group's log is not converted at all: orders name it, and it opens.

## How an old circuit gets a result

| Option | For | Against |
|---|---|---|
| An owner converts each into stored files | The result stands alone. | A job from before 0.2.0 takes its frame and directions from files that only the user has, so the client needs the whole reader anyway. Other jobs would need an invented input text. Every old job would be checked and written at the upgrade. A result that is stale then, since machines are away, would stay so. |
| **`fetch` rebuilds it** | One path. Nodes do nothing. A stale result improves when a machine returns. | It needs control and the old groups, and each `fetch` does the work again, as in 0.2.0. |

Again only the second was built. The living crates keep one variant, `Ending::Imported`, whose bytes are the tree of rounds. The crate `import` picks the cheapest
cut whose records are in reach, and turns the way there into control's own rounds, with each spare in its group's place. The owner's ordinary replay checks those.
The old reader's four states of a holding, and its audit, became one rule: anything short of a fresh majority of every group is stale.

On five nodes, with 100 circuits of 1.5 million gates whose client was killed, and with six circuits cut into three regions:

| | 0.2.0 | After the import |
|---|---|---|
| Start until ready | 8.5 s | 10.6 s |
| `fetch` of the hundred: count; the client's processor time, three runs | 593,166; 2.8, 2.7, 2.8 s | 593,166; 3.4, 2.8, 3.6 s |
| `fetch` of the cut ones | 15,385; 1.5, 1.4, 1.1 s | 15,385; 1.4, 1.9, 2.0 s |

The second column is a development build, the runs did not alternate, and the machine was loaded. Control's folder took 40 KiB.

## Tombstones

No release marked its log as an original. Without that mark two originals never supersede each other, so the vetting's rule about witnesses comes to this:
a tombstone stands if an original has it, and with no original it takes three disks or all. It is applied once, to the logs that the founder hears.

## Wrong guesses

- "A disk that another has superseded is old." A folder from another history supersedes the true ones too. With one of those and one dead machine, the import would have waited for ever. A table of all pairs of bad folders found it.
- "Old groups can all be bare ones." Then `store best` reads the first group of a moved circuit and calls it fresh, and `status` has a row for each region. They are regions now. One that was never announced is left as placed, or its empty log would count as a loss.

Rival rounds need a race within one round trip. So their fixture runs two copies of a stopped cluster, and restores two nodes of one into the other.

## Kills

An ignored test kills every node at its nth sync, rename or removal, with and without a blackout of the rest, and then checks all jobs. The first 120 steps held both ways, in 37 minutes on three busy cores.
It was stopped there, while some node still came that far. The usual suite tries twelve steps.

## What is left

Three replicas of five that have all restarted do not answer. So five machines that lose two at the upgrade need a fourth, as they did in 0.2.0.

## 0.3.0

That release has three more kinds of note and eight more announcements, which the import had skipped. An unknown one now stops it. Each node looks at its own folder before it writes anything there, and the others [leave theirs as they are](late-folders.md#the-folders-format).

| What | How |
|---|---|
| Tombstones | [That release's rule](whose-tombstone.md) replaces the one above, with its model. It keeps one deletion that the old rule dropped: on one disk, beside two that missed it and two old ones. An undeletion on a copy counts if no disk is an original, since all folders may have been moved. |
| A log of zero bytes | It had counted as an original that lacks the tombstone. It is now a lost disk. |
| `deleted/` | Its folders go back among the groups at a node's first orders, and the job is [hidden](hidden-jobs.md) with its date. |
| `missed`, `lacking`, the marks in `inputs` | One or two such seats are behind. With three, the group may lack what it saved, for good. |
| `Final`, `Written` | The way to the final selection needs only its records, so it is fresh without a majority of anything else. |
| `jobs/` | Its notes join the catalogue's. All nodes of a job have the same file, so only 32 send it. |

**Wrong guess:** that marking a group as one that may lack records makes its reads stale. Readers ask for that mark only once a generation has risen, so such a group begins at generation 1.

One answer differs on purpose. 0.3.0 calls a result stale if it cannot prove a rival round. The import calls it fresh if every group of that round has answered, and the round is dearer.
