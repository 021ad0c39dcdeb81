# Getting a group out of the dead end of new disks

## The problem

A replica takes its disk for new if control counts it as behind and its seat's generation is above its log's. Three such replicas do not catch up from each other, since the former holders of their seats may have a diff that all five lack. Control ends that wait with a successor, but only from a holder that it counts as serving. If it counts none, both wait for ever.

Model testers found seven ways there, none of which loses a byte ([the bug](bugs/whole-logs-passed-for-new-disks.md)). Closing each way would leave the eighth, and would not open the clusters that 06930d9e has stranded.

Neither side can decide alone. Control knows the former holders, but not whether a log is empty. A replica knows its log, but not who else has one.

## The options

Only the last was built. The others were dropped on paper, so they have no numbers.

| Option | Why not |
|---|---|
| Tell a whole log from a new one on the disk | A founder's log and a newcomer's both have generation 0 until they catch up, so the stranded folders cannot be told apart. After a slow backup the five logs are truly new, and are filled by former holders. |
| Let five new disks catch up from each other once control has confirmed the seats | They would read as fresh while a former holder has the last copy. Five empty disks would vouch for nothing at all. |
| Let control take every running holder for a survivor | One whose log cannot be opened then holds up the other four for ever. Three wiped disks would go on beside two whole ones that are only down. |
| Let a replica that waits in vain *volunteer* its log | Built. |

## What was built

A replica that has been behind for 10 s, holds some entry, and has copied all that its peers have shown, sends `Volunteer` in place of a report. If another holder serves, that only says "behind". If none does, control counts this one, and lists the former holders as unheard. The usual successor follows, with it as the only survivor. Every other holder is then unheard until its own log is saved, so reads are stale until all that any holder has is in.

It adds one command, and no stored state, timer or rule of catching up. A replica with a new disk now also tells control so if its log is not empty, since a restored control may count it as serving.

An empty replica never volunteers. That left one dead end: a group that was placed while the disks were full, and never written. Control knows when nothing refers to a group, and then names a volunteer itself, once all holders run. A group that was written, and of which no disk has anything, stays silent, and `status` calls it lost.

## The check

`model_check --volunteers` begins with any five logs and a former holder, and lets holders miss the first successor's head start. All 1,576,035 states keep three properties: a fresh read finds the record, no replica catches up with nothing, and some step is left until all five are whole. It fails without any one of four rules. Control's part is written out in the model, and has its own tests.

## The cost

A stranded group is silent for 10 s more after its nodes start, and for up to 25 s if control has only just found it behind. The three stranded fixtures open in 10 to 19 s. A replica that waits sends one command every 10 s. While a former holder is dead and not removed, such a group reads as stale.
