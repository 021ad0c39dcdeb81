# Waits that remain

Each of these costs time, and neither data nor a right answer. The options were weighed by reading, and none was built.

| Wait | Why no small change ends it | What would |
|---|---|---|
| New jobs are refused while three of the catalogue's nodes are dead, or two are and a third has restarted. | A job is saved on three disks. A restarted one may be an old copy, and only the dead two could show that. To go on would give up the promise that an old disk catches up before it votes. | [Seats that move](seats-with-generations.md), by a real agreement |
| On five to seven machines, three losses stop a group with the catalogue. | [No placement does better.](bugs/three-of-seven-machines.md) | A catalogue with other quorums |
| A [halted region](bugs/halted-without-room.md) waits until a next round can be saved. | A final result rests on a halt being for ever, and a new group cannot be listed without the catalogue. | Halts with numbers, that a quorum can lift |
| A [cut-off worker](bugs/cut-off-worker-rested.md) with an exhausted tile idles. | It holds no other gates, and can fetch none. | A tile of a second circuit, fetched in advance |
| A [takeover](bugs/old-takeovers-delayed-the-next.md) in a huge group, or after four in a row, takes over 5 s. | A steward that builds its graph looks like a slow one, and its successor must build it too. | A second extractor that is kept warm |
| A fifth new job waits on a node that is short of memory. | Each extra worker holds a tile, and one too many aborts the node. | A first pass that can be put away on disk |
| A killed client's claim stands for a minute. | A claim must last until its input has arrived, and nothing renews it meanwhile. With a shorter life, slow uploads lose their room. A listed group cannot be refused, so the node is then overfull. | Sessions between clients and nodes, with heartbeats, that own the claims |
| A small circuit that was refused [queues behind 32 large ones](bugs/waiting-circuits-crowded-each-other.md). | When all ask at once they crowd each other out, as they once did. | A queue by size for those turns. This one is small, and was left for lack of time. |
