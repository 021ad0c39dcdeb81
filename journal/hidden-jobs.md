# A deleted job is hidden in control

## The problem

0.3.0 [moved a deleted job's folders aside](setting-aside.md) on each node. They were neither copied nor caught up, so it needed marks for what they might have missed, and a stop of the whole cluster to get one back.
The self-healing cluster deleted for good, and [linked some logs into another folder](setting-folders-aside.md) where it had doubts. Started on a cluster of 0.3.0, it destroyed a job that had been undeleted.

## Options

These were weighed on paper. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where the job waits | A folder on each node | It is not repaired, and comes back older with no sign. |
| | A flag on the job | Every reader of the jobs must remember it. |
| | **A table of its own, with its groups left where they are** | Repair needs no change, and a reader that knows nothing of it sees no job. |
| A running job | Let its owners finish | A job that is deleted to free memory would keep it for minutes. |
| | Pause it, and go on later | Its groups' memory may be given away by then. |
| | **Stop it, and retire its groups** | If it comes back, it is a job whose owners died after the deadline. |
| What a node answers | "Deleted" | A node that has hung through an undeletion would say that of a live job. |
| | **"I take it for deleted", and the client asks control** | It costs a quarter of a second. |
| A full disk | It drops its own copy | Repair would copy the job back, or every disk would drop it and control still offer it. |
| | **It has the job purged everywhere** | A job is whole or gone, and control can say why. One small disk can end another's week. |
| A purge that another history has made | Keep the logs in a second folder | A second way back, by hand. |
| | **The node has control hide the key again, before it follows** | The same command brings it back. Control's record is gone, so it is found by asking the nodes, and is not repaired. |
| A node that holds only hidden jobs | It cannot leave for a week | On five machines "delete its jobs, then remove it" would no longer work. |
| | **It stays in control's table, marked as removed, until the purge** | Its seats stay valid, and nobody waits for it. |

## Late commands

A deletion, an undeletion and a purge each carry how often the job had been undeleted, so a late one undoes no newer one. A late `Submit` is refused by the hidden job, and after the purge by a hash of its ID, of which 20,000 are kept.

Going through the other commands found three more: a late `Drain` or `Remove` met a node's replacement, and a late `Join` brought a removed node back. They now go by the node's count of starts. `SkipTo` edited a job's `keep_ms`, so a
repeated `Submit` no longer matched. A late `Configure` is left, since the leader sends its own settings again within half a second.

## Wrong guesses

- "A retired group never changes, so a restored one may rest unread." A bare group is retired while it is hidden, and grows once it is back. Five restores in turn would have brought it back older. This was found by reading, while porting the test.
- "A deletion that can be undone is harmless." A reviewer, a model, showed that after a whole restore which misses one node, a job stays hidden with no word, and would be purged unseen. My test had undeleted it blindly.
  A restored node now doubts each deletion that it has not seen, so `status` names the job. A full disk may then not purge it, so deleting it again confirms it.
- "The client's key may propose the new commands." It may propose only listed ones, and the refusal looked like a cluster with no leader. `Purge` has left that list.

## Cost

A deleted job's room comes back after a week, as in 0.3.0, and it is now copied when a machine dies. Every node is sent the keys of the hidden jobs whenever the list of jobs changes. None of this was measured.
