# Founding a cluster once

## The problem

`cluster init` writes files, and nodes then start by themselves, in any order. Of 400 machines a few never do. The catalogue needed all five of its nodes for a first start, so with one machine in a
hundred missing, one start in twenty hung, and the Slurm example had to begin again. The log's own `found` needs all of its founders too.

An empty disk also cannot tell a first start from a wipe. Control moves its voters, so after a month the first ones may hold nothing. Reimage those, and they would found a second cluster with the same keys, beside the first.

## Options

These were weighed on their failure cases. Only the last was built.

| Option | Flaw |
|---|---|
| A few named founders, all needed | Both problems above |
| A majority of those | Wiping two of three founds anew. |
| An operator's command | The manual has no such step, so existing scripts would hang. |
| A token that founding deletes | It is copied with the keys, and the node's unit may not write there. |
| **Two thirds of all listed nodes, and no word of a member** | See the limit below. |

## The rules

- A candidate asks every listed node. One that has been a member, has a log, or has only heard of a voter ends the founding.
- Each other node pledges itself to one candidate for 6 s. Any two sets of two thirds share a node, so two candidates cannot both win.
- With all pledges it founds at once, and with two thirds after 5 s. The first state has all who pledged as members, and its voters are already spread over the zones.
- A voter that its cluster file does not list knocks on a third of the listed nodes, and 16 at most, twice a second. So a cluster that has outlived all of them is heard of. A candidate listens for 1.5 s first.
- Candidates stand 0.3 s apart, in the file's order. Each asks the first 16 before it asks all. Otherwise a thousand nodes would each connect to a thousand.

`cluster up` has just made the keys, so it skips the 1.5 s. Eight nodes were ready in 0.9 s, against 0.2 s with the catalogue.

An earlier release's folders have plainly not been wiped, so a majority of those will do.

## What went wrong

- **Wrong guess:** that voters should knock once their state shows two thirds of the listed nodes down. Nodes that were wiped a second ago still count as up, and a candidate is done before that changes. Being unlisted is the whole condition, since a listed voter is asked anyway.
- `cluster recover` on half of a new cluster's machines failed: they were pledged to a candidate that waited for more. A forced founding now takes such pledges.
- With 147 nodes starting slowly, several stood at once and none founded for 20 s. A candidate gave way to any rival that held its own pledge, and the later one gave way as well. Now only the later does.

## A fault at that moment

The simulation at first kept its faults away from the founding, since they left no leader, a second cluster, or an honest node refused as foreign. There were three causes.

| Cause | Fix |
|---|---|
| The first voter named its peers as soon as entry 0 was in memory. If its sync then failed, every node "had heard of a voter", and none had a log. | Nobody is told of a log until it has had a leader. |
| The gate let empty founders pass only if it heard all. So one death stopped it. And the empty members of a later founding passed for founders of the earlier, once its first voter came back. | Each voter syncs that it is *enlisted* before entry 0 is written. Its empty disk then counts as whole, and the gate's rule for new clusters is gone. |
| A first voter that was away during a second founding came back with another entry 0. | A log that has never had a leader is dropped, once another has won or has most of its voters. |

Every node that pledges stores who is to vote. The next attempt needs most of those, and they withdraw from the earlier one. So at most one of the two can pass a gate.

Paxos on the first state was weighed too: a later candidate would finish the earlier attempt. But every node would store that state, which may hold a whole import, and an attempt whose voters had died could never be given up.

It costs two more syncs at a founding.

## The limit

If two thirds of the listed nodes were wiped while every other member was down or cut off, no message told that from a first start. A [token](founding-token.md) now does.
A pledge is a lease, so it also assumes that no founder stands still for 3 s between renewing its pledges and writing the first entry.

`operator::founding` has the tests with real processes. Faults strike from the first moment in every seed of the simulation.
