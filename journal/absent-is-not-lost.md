# Absent is not lost

**Problem.** A group that has lost its majority goes on from its survivors after 15 s. Control lists the holders that it went on without as unheard, but only one reader asked. Three model testers found, apart from each other, that two partitions took a reported best back for good: 5,202 two-qubit gates became the input's 9,446. One partition gave a final result without confirmed diffs, and no mark.

**Decision.** Each read carries who vouches for it (`Vouched`), and a missing record is `Lack::Absent` or `Lack::Lost`. An owner that needs absent holders saves a copy and, after the deadline, proposes `Postpone`. Control gives the circuit no owner until each of those holders has merged its log or forfeited it. Three forfeits are a loss, since each saved diff had three holders.

Only the chosen design was built. The others were weighed by reading, and have no numbers.

| Option | Why not |
|---|---|
| Control refuses `Finish` while any group of the circuit has unheard holders, and deposes the owner when the last returns | It is the simplest to prove. But it holds a circuit up for an earlier round that its owner has long drained. And after a true loss it deposes the only process that still has the way to the best. |
| The owner waits in memory | A night's worth of postponed circuits would keep the next night from fitting. |
| A successor that lacks an earlier round's pick cuts a new round from what is left, as after a loss | A partition of 15 s would throw away all later rounds. It waits instead, and the workers go on in the regions that they have. |
| One forfeit is a loss | A result would be `incomplete` though the other two holders had brought every diff back. |
| A replaced data folder is a forfeit | A folder that has only lost its name still has its logs. So the node says which groups it has no log of. |
| A down node that is drained counts as given up | A drain is no consent to a loss. `cluster remove` and `cluster recover` say so with `GiveUp`. |

**A seat that moves beside restarted peers.** A restarted replica may have gone back, so the old holder may alone have a diff. To list it as unheard in every such case is the strict rule. But then a blackout that one machine misses would postpone a night's circuits until an operator came. So the strict rule at first left out regions whose other holders had all restarted. It [now holds for those too](bugs/blackout-made-a-group-whole.md), at that price.

**Wrong guesses.**

- That only a succession can leave a holder unheard, so that the first seat's generation tells. With the rule above, any move can.
- That waiting with no cutoff always ends. Four replicas that go on stale never vouch for a read, and control awaits nobody for them. That was found by reading, and such a circuit still ends `incomplete`.
- That `optimize` would notice. After a `stop` by another client it waited for the postponed circuit until its own `--time`.

**Cost.** With no fault, nothing is added to a closing but for a circuit whose ended regions have not settled, which asks control and their replicas once. A read of a group whose seats have moved takes three round trips where it took one, and draining it polls twice. After each start a node reports once on each group that is searched. A result whose holders are away is late for as long as they are, where it used to be on time and wrong.
