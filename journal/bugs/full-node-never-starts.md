# A node whose disk had filled exited at every start

**Found by** a tester of the operator's tools.

**How it showed.** A node gave up its reserve, and its own log or the catalogue used that up. It then exited within a second of each start, even after all jobs were deleted.

**Cause.** Its replica of the catalogue wrote at once, and a failed write ends the node before it has read the tombstones. Each retry of each stopped replica was logged.

**Fix.** With under 256 KiB free that replica stays stopped, and the node reads the catalogue from the others. It is opened regardless once they have lacked a caught-up majority for 3 s, since a tombstone
may still fit. A stop is logged once, and a lack of room once for all replicas.

Two faults of the same kind went with it. A disk with under 256 inodes left counts as full, where making a folder ended the node at each start. An upgrade with no room for a new `owner` writes it in place.

**What failed.** Staying out for good once the catalogue had been read. A tester of the fix then restarted a third node, which had too few peers to catch up, and no job could be deleted.

**Cost.** Such a node does not count towards the catalogue until it has room, and for up to a minute more.

**Tests.** `operator::full` (regraft), on small file systems that they mount.
