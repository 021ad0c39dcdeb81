# A folder from another history deleted jobs on every node

**Cause.** A tombstone is an entry of an add-only log, and peers copy whatever a disk holds. Nothing told a copy from
[a history that a whole restore had left](abandoned-deletion-came-back.md), or from [one that had run apart](copy-of-another-history.md), from the last
holder of a confirmed deletion.

**Fix.** Before the catalogue's replica opens, its node compares its tombstones with its peers' disks (`node/src/testimony.rs`). One stands if three disks have it, or one
*witness*. A witness is the very file with which its node was last ready, and no other such file has seen its seat start elsewhere. Other tombstones are taken out, by writing
the log anew with all other notes. The check waits for the peers that catching up needs anyway.

| Option | Why it lost |
|---|---|
| Compare the logged starts alone | A copy that ran apart while the original was down looks exactly like the one current disk beside two old ones. And a fork is symmetric: each side has starts that the other has missed. |
| Go by the majority | Two of three nodes may be restored at once. |
| Bind a tombstone to the keys | Keys are renewed in place, and a whole restore keeps them. |
| Take the history that ran last | It would rest a deletion on two machines' clocks. |
| Empty the foreign log | In a fork that cannot be decided, both sides would. |
| Refuse the folder | Likewise both sides would, and the cluster would not start. |

**Earlier folders** have no `identity` file. A log that was born after its last change is taken for a copy. The first try looked at `listing`, which stays so for ever after a whole restore:
a confirmed deletion then came back in 4 of 9 cases with `cp -a`. The cases, on folders that 0.2.0 wrote, are one of three, two of three and two of five nodes, each restored from an
abandoned history, from one run apart, and from an old copy:

| Restored at the upgrade with | Jobs wrongly deleted | Confirmed deletions that came back |
|---|--:|--:|
| `cp -a`, as the manual says | 0 of 9 | 0 of 9 |
| `cp -r` | 0 of 9 | 6 of 9: all with three nodes |

**Cost.** The catalogue's log is read twice at a start, and one with a tombstone waits for one round of calls.

**Limits.** Three foreign copies at once were believed, until [a later fix](foreign-folders-that-look-original.md). A job that is in doubt is kept.

**Tests.** `crates/regraft/tests/cluster/operator/forks.rs`. The four that need no `identity` file lose the job with 0.2.0.
