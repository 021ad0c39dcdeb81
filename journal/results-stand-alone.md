# A result that stands alone

**Problem.** In 0.2.0 a result was not stored. `fetch` made it anew from the catalogue and from every region of every round. So losing the five disks of one
superseded region, or of the catalogue, lost a finished circuit, and two fetches could differ.

## Where results go

Only the last was built.

| Option | |
|---|---|
| In control's log | A night has 1.4 GiB of proofs, and fetching must not need a majority of voters. |
| In the circuit's last region | A result would wake a search's whole history, and an input needs a place before any region exists. |
| A group for each circuit | 10,000 tiny files would make 50,000 logs. |
| **Groups of blobs and notes, each for up to 8 MiB or 64 of a job's inputs** | Repair and deletion treat them like any group. 10,000 tiny files make 157. Up to 64 results are lost together. |

All that a check needs is in the one group, so a library is stored once for each. The file of rewrites and the list of earlier proofs are stored once for the job, since no check needs them.

A file is cut into pieces of just under 1 MiB, and each is packed alone. So a piece is checked by its hash, read from any replica, and unpacked in bounded memory.

Notes are facts that stay true, and any set of them has one meaning. So one replica is enough to read from, even one that has not caught up. The owner copies `Finish` beside the result,
and clients do too, since an owner may die between the two steps.

## A running job

An owner saves its best when `fetch` asks, and a note tells whom to ask without control. Saving at intervals instead would store each growing proof again and again, in a store that only adds.
Such a result is `stale`, which in 0.2.0 it was not. Now a result that is not stale never changes.

## Going on from a job

A client that lowers nothing cannot match circuits. So each result has a fingerprint of under 600 bytes, the new job gets the list, and each owner chooses. A sketch keeps 16 of each hash's 64 bits, so two differing bins
agree once in 65,536. The proofs stay where they are. A folder's proofs are sent only if the job in its report no longer has them.

`operator/losses.rs` loses every region, and every disk but one with that one's copy of control. `fetch` gives the same bytes, reports included.
