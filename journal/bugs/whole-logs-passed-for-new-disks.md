# Whole logs passed for new disks, and their group never answered again

**Found** by two model testers, in seven ways: an upgrade whose nodes start 15 s apart, disks that fill in turn, a slow rolling backup, `cluster recover` after full disks, and removing `member` as a node advised. No diff could be read or saved, `status` said "5 are being copied" for ever, and it called a whole job lost.

**Cause.** Each way left control counting no holder as serving, and three or more replicas taking their disks for new. The replicas waited for caught-up peers, and control for a survivor.

**Fix.** A replica that waits in vain [volunteers its log](../volunteers.md), and the group goes on as a successor from it. Three ways in are closed besides:

- A member that has seats and has never joined, after an upgrade or an adoption, replaces nothing when it comes.
- A data folder keeps its ID in a second file, `folder`, so the loss of `member` makes it no replacement.
- A replacement no longer ends the doubt about its node's logs, since it may be the same folder. Its report or its release does.

`status` judged a group that was not ready by its diffs, so it called files lost that every replica had. It now counts all records.

**Cost.** One command, one small file in each data folder, and up to 25 s of silence.

**Tests.** `whole_logs` in control's tests and in the scripted simulation, `volunteering` in the model check, and `upgrade::stranded`, on three clusters that 06930d9e has stranded.

**A wrong guess.** The first fixture for former holders did not strand: control still listed them, and made a successor from one. Only those that it has released, and that a restore brings back, are of no help to it.
