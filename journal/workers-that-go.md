# Workers that come and go

A worker that stored nothing stayed a member for a day after its death, and every timer of control counted it. With five live nodes, a takeover after the leader's death took 7 s with no dead worker,
24 s with 1,000 and 87 s with 4,000. At 20,000 no node could join. `status --wait` failed for a minute after each death. SIGTERM ended a worker at once, with its unsaved gain.

## Forgetting

| Option | Verdict |
|---|---|
| Keep the dead, and have each timer and limit count only the living | Six places would each need the rule, and the state and `status` would still grow. |
| Remove them sooner, as an operator does | A removed node exits, so one that was only frozen would not come back. |
| **Forget one in place of marking it down** | One rule, and no other code meets a dead worker. |

Its late commands do no harm, since no node's number is given twice and its circuits get new epochs. A late `Join` makes a member that is forgotten again within seconds.
A running node that finds itself no member sends `Return`, which only a removal refuses.

Control keeps the last 2,000 such names, apart from the removed ones, so that churn cannot undo a removal. Without them `status` could not tell a listed worker that has gone from one that has yet to start,
and `cluster remove` of a dead worker would fail.

Three things followed:

- When thousands go at once, the timers shrink while the others still beat at the old pace. So the leader judges by the larger size for one more timeout.
- The first version left every forgotten worker out of `status`. That hid one which the client reaches and control does not. Listed ones are now asked, and shown if they answer.
- A new leader listened for 20 ms a member, which is 20 s on 1,000 nodes. That is for the crowd of handshakes, so it now ends one timeout after nine tenths have been heard: 7.5 s in virtual time, if they come at once.

## Notice

A worker ends its searches as at the end of a round, waits for its saves, and sends `Forget` itself. `Drain` would have needed a plan and a second command.
It first finishes the circuits that are due within 12 s, since a successor must read and check all of one again. That is a guess: it loses if the machine is killed after less than the 20 s that it needs.

## Repair by bytes

A node took in seven copies at a time, and the leader plans twice a second. A copy of a kept group now counts for its bytes and 2 MiB, of 256 MiB. Searched groups and successors still go seven at a time:
the size of the first is a guess, and the second begins anew if it waits in line for 20 s.

Six nodes on four cores of a busy server, with 2,500 kept jobs and `--repair-after 5s`, in a test build: a dead node's 3,932 replicas were repaired in 32 and 34 s, where it had taken 230 s.
On all 32 cores, under a load of 85 from other programs, it took 25 s. The aim was 20.

The planner is no longer the limit. A replica costs the five nodes 20 ms of processor time in all, three fifths of it in the kernel, and no function of ours has over 3%. That is the limit on four cores.
On more it is probably that a node copies 16 logs at a time, however small. That was not tried.

Start-up was not changed. The same cluster is whole 2.2 s after one restart and 4.6 s after a blackout, with the 1.2 s that `status` takes.

## The first spot night

With these changes alone, and owners still judged by their heartbeats: six workers on four busy cores, 12 circuits of 40,000 gates in all, and 40 s for the night. Eight results were final and on time, and the last came at 43.6 s.
A stalled or cut owner kept its circuits for up to 37 s, and 6% more gates were left than in a calm night. Of three nights of 20 s with no stall or cut, the two that lost a zone in the last seconds were 1.5 and 4.9 s late.
