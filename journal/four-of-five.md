# Four of five go on, stale

## The problem

With one replica dead for good and two restarted, only two have caught up, so nobody can catch up from three, and the group
waited for an operator. A power cut that one catalogue machine did not survive stopped the whole cluster.

## Calling four "caught up" breaks promise 1

That was the first thing that I gave the model, and it is kept as the planted bug `TrustFourOfFive`. Eight steps:

`Acknowledge(0), Acknowledge(1), Restart(1, Wiped), Acknowledge(2), Restart(0, Wiped), Ask(0, 3), Ask(0, 4), Ask(0, 1)`

The record is saved on 0, 1 and 2. Replica 0 copies from all but 2, finds nothing, and counts as made good. It would now tell a
fresh read that nothing was saved. A rolled-back disk does the same as a wiped one, and no replica can tell it from an intact
one. So with two restarted and one absent, *every* read is one that the fifth could change.

## What does hold

Catching up had two jobs: it let a replica acknowledge, and it let others rely on what the replica lacks. Only the second needs
it. An acknowledgement is a statement about a disk, and is true whatever that disk has lost before. So a status now has two
flags. A replica that has copied from all peers but one *acknowledges*; it is not *caught up*. Until it is:

- its answers count towards no fresh read, and its listings are marked;
- no peer counts it among three caught-up ones;
- it keeps its targets, so it catches up the moment that the fifth, or an empty replacement, answers.

The model gives every replica this right at once, even on a wiped disk. The product is stricter, in two ways that only spare
needless staleness: a start waits 3 s first, and a replica whose log was empty never goes on.

With that right, two wipes and a late acknowledgement hold (1,329,132 states), and so do three wipes without the client's read
(18,758,886 states, 13 minutes on three busy cores). A blackout with this right did not finish in the eight minutes that I gave it.

## An older hole that this search found

Going on stale lets two replicas catch up at once, which the three-wipe search had never allowed. After 25 minutes it gave:

`Acknowledge(1), Acknowledge(2), Acknowledge(3), Restart(1, Wiped), Restart(2, Wiped), Ask(1, 4), Ask(1, 2), Ask(1, 4), Ask(1, 0),
Ask(2, 4), Ask(2, 3), Ask(2, 0), Restart(3, Wiped), Ask(1, 3)`

Replica 1 copies from 2 while that is empty. Then 2 gets the record from 3, 3 is wiped, and 1 completes "all four" from the empty
3. Never were more than two disks lost, and no step is stale: the rule has been wrong since it was written. Four copies made at
different times are no snapshot. Now each must list the current start of every other peer. Then all five ran at the moment of the
last start, one of them held the record, and its copy is later. A test replays the path with and without the planted bug.

The simulation did not catch the planted bug in 400 seeds. Its ambush wiped two holders, and wiped replicas wait. Now half of the
ambushes roll two back and keep the third away for up to 1.5 s, and it is caught.

## Options not taken

| Option | Why not |
|---|---|
| Trust a disk that shows no sign of loss | A rollback to any moment of the last start leaves no sign. |
| Go on with three | Safe by the same argument, but the three may be two lost disks and one that was behind: an answer could lack hours. With four, two disks must have failed in silence. |
| Refuse listings while stale | Old programs could never be misled, but nobody could look into the group. They are marked instead, and an empty one is refused, since it has no line to mark. |

A stale circuit's result stays stale until the machine is replaced. New circuits are founded on the living and are fresh, and so are [new jobs](bugs/new-jobs-stale-after-a-blackout.md).
