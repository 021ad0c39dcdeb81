# The start-up gate: Raft on disks that forget

## The problem

Raft is safe only if each disk remembers. Ours may be wiped or rolled back, two at a time, and a rollback leaves no sign. In a trial on five
openraft voters, 106 of 200 seeds lost a confirmed write. None did with a gate that hears *all* other voters, but then one dead machine blocks
the cluster after a blackout.

## The rules

Every start passes the gate. With a majority of q:

1. **Hear enough.** The voters that are unheard, and those whose disks may be lost, must together be fewer than q. Disks that may be lost are
   at most two of those that have not caught up, or all that are known to be empty or damaged if they are more.
2. **Of the latest log's voters**, and during a change, of both the old and the new.
3. **Announce the start, and then hear the same processes again.**
4. **Take** the highest vote, the latest log, and all known starts.
5. **Answers name the starts that their sender knows.** A candidate or leader ignores an answer from a start that is over. If it has counted one
   that can still decide something, it gives up its term.

| Voters | Lost disks borne | Left out after a blackout | Left out when one restarts |
|--:|--:|--:|--:|
| 1 | 0 | 0 | 0 |
| 2, 3 | 1 | 0 | 0 |
| 4, 5 | 2 | 0 | 1 |
| 6, 7 | 2 | 1 | 2 |
| 9 | 2 | 2 | 3 |

A disk that is [known to be intact](intact-disks.md) does not count as one that may be lost.

So six machines get six voters: they bear as many deaths as five, and a blackout besides.

## The model check

It runs the crate's own `Gate`, `Survey`, `Tally` and `Members::next_step` inside an outline of Raft. The property is that no log which could win an
election lacks a committed entry. Nodes that play no special part are treated as alike.

Each row has one election unless it says otherwise, and held in all its states. A restart is with a whole, an empty or an old disk.

| Voters | Restarts | Also | States |
|---|---|---|--:|
| 5 | One | Probe by probe | 3,159,749 |
| 5 | One, twice | A late answer | 7,329,179 |
| 5 | Two | | 516,874 |
| 5 | The leader and the candidate | Two elections | 400,992 |
| 4 | Three in turn | | 212,948 |
| 3, of which two are replaced | One | Two rival candidates | 11,092,954 |
| 5, of which one is replaced | One | | 10,762,387 |
| 1, growing to 5 | One, twice | | 6,003,643 |
| 7 | Two that have acknowledged | From one prepared state | 13,079 |

**These did not finish:** two restarts of six or of seven at any moments, in 24 minutes on four busy cores; the same at one moment, in 7; and two of five
while one is replaced, in 14. Seven growing to nine, with four restarts and three elections, held on 20,000 random walks. With a bug planted, 436 of those failed.

Probe by probe, anything may happen between two probes. In the other rows a survey, or the whole gate, is one step. So two gates that
interleave freely were checked only from one prepared state, and in the simulation.

Without any one rule, it finds a loss. Node 0 leads.

| Planted bug | Counterexample |
|---|---|
| `KeepOldAcknowledgements` | 1 acknowledges, is wiped, and passes without 0. Then 3 acknowledges, and 0 commits on two copies. |
| `KeepOldVotes` | 1 votes for 2, is wiped, passes without 2, and helps 0 commit. Then 2 wins on the old vote. |
| `KeepOwnStarts` | As the first, but the node that would tell of 1's start is wiped in between. |
| `AskOnce` | 1 hears 2 while that lacks the entry. 2 gets it from 0, which loses it before 1 asks. |
| `TrustOwnVoters`, `HearOldVotersOnly` | A new voter ends a change with 1's help. The old voters never hear of that, and 1 catches up from them. |
| `HearNewVotersOnly` | A change that a new voter holds has been overtaken among the old. |
| `OrderStartsByCount` | See below. |
| `LeaveOutOneMore`, `KeepOwnLog`, `KeepOwnVote` | 1 forgets, and serves two majorities. |

## What the plan lacked

The plan was to leave out q − 3 voters, and to void what earlier starts had said. That holds, with three additions.

- **Starts need an order that survives a change of voters.** The store keeps sets of starts, which would make each heartbeat grow for good. A
  count is small, but only the voters of its time know it. Node 1 starts while 0 is the only voter, and the cluster grows. Then 1 acknowledges, is
  wiped, passes without 0, and picks the same count again, so its old answer stands. A start is now ordered first by the membership that was told of it.
- **Every change of voters is joint.** openraft skips that step when one voter is added or removed. But enough of six is not enough of five.
- **openraft cannot take back an answer.** So the tally sits in its network, and ends the term. That is rare: a restart whose acknowledgements
  are all committed causes no election.

## Options not taken

| Option | Why not |
|---|---|
| Raise everyone's term at each start | An election for each restart. And it cannot outbid a candidate that was left out. |
| A fresh ID for each wiped or returning node | It needs a leader, so it ends no blackout. A late invitation could reach a node that has been wiped again, so learners need the gate anyway. And while a majority works, every node that reaches it passes. A fresh ID is allowed, and gains nothing. |
| Go on once all are heard, however many are empty | Three empty disks of five may have held a command alone. That waits for `recover`. |

## The simulation

The whole crate runs on 4 to 10 simulated machines, with 1 to 9 voters. Seeds 1,000 to 3,999 lost no confirmed command, no two states differed, and
each ended once its faults stopped. They had 595,000 commands, 7,500 blackouts, 22,400 partitions, 15,000 requests to change the voters, and 32,900 disks that were
wiped, rolled back, damaged or foreign. A seed is about 30 simulated seconds, and takes about 1 s of a core.
That sweep used a plain stand-in for the store's `Folder`. The tests now use the real one.

It catches five planted bugs. Three are looked for by a timed ambush, and two by random faults. Old votes are planted only in the model.

Its first 700 seeds found one real fault, which is in [cluster epochs](cluster-epochs.md).

## Limits

- A lost disk counts until its node has passed the gate. A retired voter that is wiped never does. So it uses up one of the two, as far as the
  membership that it belonged to is concerned.
- Of three voters with one dead, neither of the others can restart. Shrink the voters, or replace the dead one, at once.
- A founding needs every founder, until its first entry is written.
- Four of five cannot go on after a blackout. A command may be on the absent one and on two whose volumes have gone back to a snapshot, which leaves no sign.
  That is the planted bug `LeaveOutOneMore`. The store [goes on, stale](four-of-five.md), since a set can take the missing records later. A log cannot.
