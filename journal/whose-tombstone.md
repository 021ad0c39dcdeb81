# Whose deletion is it?

## The problem

A tombstone on one or two disks may be the last trace of a confirmed deletion, or come from another history. The [rule of witnesses](bugs/foreign-tombstones.md) had been
[patched once](bugs/foreign-folders-that-look-original.md), and testers then showed it wrong in six more ways: [three deleted a live job](bugs/missed-restore-deleted-a-job.md),
and [three undid a deletion](bugs/moves-and-damage-undid-deletions.md).

## The rule

A node lists every way to divide the disks into current ones, which agree on each other's starts, and strays. It ranks these by what they suppose:

1. Up to two strays, which are visibly copies.
2. Three such.
3. Up to two, of which one looks like an original.
4. Anything else.

A tombstone is dropped only if "all its holders are strays, each contradicted by a current disk" ranks as high as every explanation in which a holder is current. So a disk that has merely
missed it denies nothing, and a damaged log is excused the starts that it lacks. Copies that were made in turn may contradict nobody, so it is also dropped if more disks predate it than can have been
restored singly or have missed it.

| Option, weighed on paper against the known cases | Why it lost |
|---|---|
| A majority | A deletion that two nodes missed must outlive the restore of two others. |
| Drop whatever cannot have been on three disks | A log that has lost its end to zeros shows no damage. |
| The heaviest history wins, with originals weighing more than copies | After a rolling backup the foreign folder agrees with three of the four restored ones, and inherits their weight. |
| Count the originals among the strays | Two foreign folders then beat the one node that contradicts them. Only whether there is one counts. |
| Ignore the path, so that a moved folder stays an original | On three nodes, one foreign folder that is moved in would undo deletions. |
| A note that revokes a tombstone | A foreign one would undo deletions, which is the same problem again. |

`crates/node/src/testimony/model.rs` checks the rule on five disks for every choice of seats: whole and rolling backups, restores that one or two nodes miss, copies that look original (as after an
upgrade that is undone), runs apart as four or five, moves, damage, empty disks, and a machine that is off. It checks one joint decision, and not nodes that decide at different times.

**A wrong first version** let any disk contradict any number of holders. It passed the model, and failed 1 of 20 runs on real nodes: the first copy of a rolling backup had just missed a deletion, and
outweighed the three later ones. Now only an original can contradict more than two, and the model has that history.

## Histories that leave the same disks

| One history | Its twin | Decision |
|---|---|---|
| Three nodes. Two folders have run apart at their own paths, and deleted a job. | All three deleted it, and one is rolled back by a snapshot. | The job is kept. The twin is an open bug. |
| Five nodes. After a whole restore, three of the replaced folders are moved back. | The three are the cluster, and two folders from a trial restore are moved in. | The three are believed, since only the twin is within the promises. The first is an open bug. |
| A folder has run apart at its own path, and the one or two that it contradicts have been moved. | Those were restored from old copies, as the manual allows. | The deletion stands. |
| Three own folders have just been moved, and the rest are foreign and look original. | Three foreign copies stand beside the originals. | The originals are believed, if each side has starts that the other has missed. |

In the last three a live job can be unlisted. It is then [set aside](setting-aside.md), and can be had back.

## Cost

The wire protocol has changed. A node whose tombstone a peer lacks waits up to 3 s for its last peer.
