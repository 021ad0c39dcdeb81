# Control adopts a job from its holders

## The problem

A restore or a recovery can leave control without a job whose replicas are all there. So can another history's purge. Such a job was named by `status` and could be fetched, but nobody repaired it, so each lost disk took a copy for good.
0.3.0 listed it again by itself.

## Options

These were weighed on paper. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Who tells control | An operator's command | The job decays until somebody reads `status`. |
| | Each holder, of its own groups | A holder that was down has old seats, and the first word would win. The job would be listed with half of its groups. |
| | **Any holder, after it has asked all members** | It takes the latest seats that anyone knows. A random wait keeps most holders from asking. |
| The generations | As they were | A silent node may know of a later move. |
| | **256 higher** | As after a recovery. A replica that has caught up goes on. |
| A circuit with no `Finish` note | Give it an owner | Its rounds are lost, so the input would become a final result that is worse than a reported best. |
| | Fail it | `fetch` would no longer look at its regions. |
| | **The ending `Forgotten`** | `fetch` goes by the notes and the regions as it does without control, and says stale. |
| A large job | One command | A request has at most 1 MiB. |
| | **Parts that only add** | Repeats, late copies and rival holders are harmless. The first part has the count of circuits. |
| Three seats with no log | Wait | They can never catch up. |
| | **A successor at once, which stays stale** | A diff may have been on just those three. A final result is checked, so it is still final. |

A job that is running adopts nothing until it has finished, since its owner may yet place a group under the same ID. If a newer job has taken the ID, the adopted one gets `.2`. Its name, its `--keep` and the marks of its bare groups are lost.

A tester found that a running circuit that was cut came back as its bare input: only control had the rounds that lead to its regions. Owners now copy each round into a note beside the input, off the round's path, and `fetch` follows those.
A circuit in pieces [has such notes too](bugs/forgotten-pieces-lost-their-gain.md).

## A purge that a node has not seen coming

A node that was only down followed any purge. It cannot tell the cluster from a copy with the cluster's keys, since both continue the log that it knows. So the rule no longer tries to: a node removes a job only if it has seen it hidden,
or has had one leader all along. Otherwise it has the job hidden again, and adopted.

That deletion counts as a user's. If it were doubted, a node that returns after an early purge would have the job copied back to the full disk, which could then not purge it. The price is that a job which was purged on purpose stays for another week
if a holder was away from its deletion to its purge.

The first version brought back a purged job with nothing in it. A node that starts without control takes seats on its peers' word, and a folder from another history had told it of that job. Such a seat now objects to no purge.

## A whole restore that misses a voter

Control goes on from the missed voter's log, with its deletions. Counting the nodes that doubt a deletion does not help: five restores in turn give five doubts too, and there the deletion must stand. What differs is time. So a restored node asked the voters
which of them lacked the deletion *during its own uptime*, which needs no common clock. If most did, and at least three, and another voter was not restored, the job was undeleted.

That passed its tests on five and six nodes, and was wrong. Seed 127 of the whole cluster has blackouts in quick succession, and no restore. A node that loses power between its join and its first orders looks restored.
A user deleted a job before most nodes had their first orders, and half a second after that was confirmed they undid it.

Comparing the deletion's time with the node's start would pass that seed. It would still undo a deletion that was confirmed just before two such blackouts. So the rule is removed: the job stays hidden, and `status` names it.
That is a known issue on five nodes as on three. 0.3.0 had it only on three.

## Late commands

A job that is purged, hidden again and purged again would have met the late commands of its first week. Control keeps such a job's count of undeletions, for up to 10,000 jobs.

A seeded test sends each command that has had an effect again at later times. It found that a late `Place` gave an adopted job an empty group, which would have stood in for the real one.
