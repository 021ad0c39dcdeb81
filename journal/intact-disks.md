# Intact disks: a majority goes on through restarts

## The problem

The [gate](start-up-gate.md) took each restarted voter for a disk that may be old. So control stopped while a majority ran on whole disks:

| Voters | Dead | Restarted | |
|--:|--:|--:|---|
| 7 | 3 | 1 | A zone is lost, and one process restarts within `--repair-after`. |
| 7 | 3 | 2 | All five replicas of a group are killed, and two come back. |
| 5 | 1 | 4 | All are stopped, and one does not come back. |

0.3.0 went on in each, if three of its catalogue's five had caught up or four ran.

## Options

| Option | |
|---|---|
| Trust a disk that shows no sign of loss | A snapshot of a volume leaves none. |
| A seal that a clean stop writes | Backups are made while the node is stopped, so they have it too. |
| A mark on another disk | A snapshot of the whole machine takes both back. |
| Shrink the voters as soon as none is to spare | It also helps after a reboot, but only in the first row, and only some seconds after the deaths. And if the zone was merely cut off, and returns as another goes, two of four are left where five of seven would be. Not built. |
| **A mark in the machine's memory** | Taken. It outlasts the process, and no disk's snapshot has it. |

Each sync leaves a hash of the log's file in `/dev/shm`. While a frame is being written, the mark allows the file with it and without. A start whose file matches, and that had passed the gate, is *intact*.
The mark is a symbolic link: it is replaced in one step, and takes no page of memory.

## Wrong guess: that a matching mark is enough

A node can be replaced on another machine, and then started on the first again. Disk and mark match, and the disk is old. So the gate has these rules as well.

1. **No voter that is heard knows of a start elsewhere.** A start has an *origin*, which an intact disk keeps, and starts are ordered by that first. Otherwise the returning node's own announcement would overwrite the evidence.
2. **The intact and the running are a true majority,** after up to two of the others are taken off. Of an even number of voters half meet every majority, but need not have heard of the move.
3. **The disk has the latest membership.** Later voters need not have been told of the move.
4. Two of three voters do not vouch for each other. Both may have moved.
5. No mark counts in a folder that is a copy, or while a foreign log is in sight. That keeps voters that `cluster recover` has given up from going on beside it.

A first design let an intact node go on under its old start, with no announcement. But [folders that have run apart](running-apart.md) are told by their starts.

## The model check

A restart may now keep its mark, move to another machine with a copy or an empty disk, or return to the machine that it left. Each row held in all its states.

| Voters | Restarts | States |
|---|---|--:|
| 5 | One keeps its mark, and then another loses its disk | 1,004,270 |
| 5 | The other way round | 856,488 |
| 5 | One keeps its mark and then loses its disk, with a late answer | 8,157,727 |
| 5 | One moves and returns, survey by survey | 243,610 |
| 4 | One moves and returns, and then another loses its disk | 298,710 |
| 4 | Two move and return | 1,474,613 |
| 5 | Two move with copies, and return | 16,897,277 |
| 3, of which two are replaced | One moves and returns | 866,359 |
| 1, growing to 5 | One moves and returns, from one prepared state | 36,404 |
| 5 | All at once with no marks, and two of the three that hold an entry go back | 5,031 |
| 5 | All at once with their marks, and one of those three stays down | 7,790 |
| 7 | Three of the four that hold an entry stay down, and two keep their marks | 139 |

The last three rows begin from a prepared state, and take each gate as one step. In each, some run also goes on to commit under a new leader.
Six voters were not checked with marks, and seven only in that row. 80,000 random walks on five to seven lost nothing, but caught no planted bug either, so they show nothing and were dropped.

Without any of the first three rules the check finds a loss: `TrustMarkAfterMove`, `TrustHalfIfIntact` and `TrustMarkUnderNewVoters`. The last two rules only refuse more, and have unit tests.

## What cannot be closed

After a reboot nothing on the machine can tell a whole disk from an old one. Then no protocol has both of these: some three machines confirm while the rest are silent, and the cluster goes on by itself after two of
those three have rebooted while the third is silent.

```text
run 1   a b c confirm a deletion, while d and e are down.   Blackout. a and b go back to snapshots. c stays down.
run 2   Nothing is confirmed.                               Blackout.                               c stays down.
```

The disks of `a`, `b`, `d` and `e` are the same in both runs. Going on is right in run 2. In run 1 it loses a confirmed decision with only two lost disks.
The model has both runs, in `four_of_five_cannot_tell_whether_a_blackout_has_lost_an_entry`. The four report the same in each, and in no state of run 1 do they go on. With `LeaveOutOneMore` they do, and lose the entry.

| Case | Why it follows | What 0.3.0 did |
|---|---|---|
| Four of five after a blackout | Five machines must confirm with two down. | It went on, and marked what was older than the blackout as stale. In run 1 it lacked the deletion until `c` returned. A set can take that late, and a log cannot. |
| Three deaths of six | If some three could go on, a blackout without one of them could not end. One of the two must give. Six voters bear every blackout with one machine missing. Five would bear 10 of the 20 triples, and one such blackout in six. | Its catalogue bore those 10 triples, and went on stale after the blackout. |
| A reboot while a bare majority runs | The same runs, in which the rebooted voter and the silent ones are the majority that confirms. It ends once the voters have shrunk, after `--repair-after`. | The same as in the first row, if four of the catalogue's five ran. Otherwise it waited too. |
| Older groups read stale after a blackout that a holder misses | Their replicas face [the same two runs](four-of-five.md). They keep no mark, so this holds after a mere restart as well. | They stayed stale until the machine was replaced, and it copied nothing again. |

In the first three, `status` names the machines to start, and `cluster recover` takes the risk that 0.3.0 took by itself.

Two more ways were weighed for the first row, and fall to the same runs. Confirming on all five while all five answer does not help: `d` and `e` die at once, so only `a`, `b` and `c` can record that three will do,
and the snapshots are from before that. A seal from a clean shutdown is in the snapshots too.

Eight machines stay stale for `--repair-after`, and only in groups from before the blackout that have a seat on the missing machine. Until then that machine may just be slow to boot, with the only copy of a record. After it, the
operator's setting says that it counts as a lost disk. So the minute is a choice, and a shorter one is `--repair-after`. A mark for replicas would help after a restart of processes, but not after a blackout, and is not built.

## A majority that was given up

```text
run 1   a b c are killed.  The operator recovers d and e.   The link between the sides is cut.   a b c start again.
run 2   a b c are killed.  d and e die.                                                          a b c start again.
```

Disks, marks and messages of `a`, `b` and `c` are the same in both runs. In run 2 they must go on, which is the point of the marks. So they go on in run 1, as a second cluster.

| Way out | Flaw |
|---|---|
| Let marks count only beside a voter that never stopped | It gives up "all are stopped, and one does not come back". And a majority that was only paused or cut off needs no mark to go on. |
| Have `cluster recover` spoil the marks | It cannot reach the machines that it gives up. |
| A lease that a majority must renew from outside | There is nobody outside to renew it in run 2. |
| Stop the majority once it meets a log with more recoveries | A [recovered copy](running-apart.md) of one node would then stop the real cluster. |

So it is a known issue. If they hear one survivor as they start, no mark counts, and they wait.

## Limits

- A snapshot of a machine together with its memory is beyond the promises, as it was. The gate notices one if a voter that it hears knows of a later start.
- Before the marks, a second cluster took all of five or six of seven voters that were given up.
