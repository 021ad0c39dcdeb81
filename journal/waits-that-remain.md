# Waits that remain

Each of these costs time, and neither data nor a right answer. The options were weighed by reading, and none was built.

| Wait | Why no small change ends it | What would |
|---|---|---|
| New jobs are refused while three of the catalogue's nodes are dead, or two are and a third has restarted. | A job is saved on three disks. A restarted one may be an old copy, and only the dead two could show that. To go on would give up the promise that an old disk catches up before it votes. | [Seats that move](seats-with-generations.md), by a real agreement |
| On five to seven machines, three losses stop a group with the catalogue. | [No placement does better.](bugs/three-of-seven-machines.md) | A catalogue with other quorums |
| A [halted region](bugs/halted-region-lost-its-room.md) waits for the catalogue and for its review. | A final result rests on a halt being for ever, and a new group cannot be listed without the catalogue. | Halts with numbers, that a quorum can lift |
| A [takeover](bugs/huge-group-kept-a-slow-steward.md) just after four in a row takes over 5 s. | Every replica has then been tried. If all are slow, any fixed wait deposes each before it has built its graph. | A second extractor that is kept warm |
| A [fifth new job](bugs/extra-workers-kept-to-their-jobs.md) waits on a node that is short of memory, while all its workers are in first passes. | Each extra worker holds a tile, and one too many aborts the node. | A first pass that can be put away on disk |
