# Waits that remain

Each of these costs time, and neither data nor a right answer. The options were weighed by reading, and none was built.

| Wait | Why no small change ends it | What would |
|---|---|---|
| A [takeover](bugs/huge-group-kept-a-slow-steward.md) just after four in a row takes over 5 s. | Every replica has then been tried. If all are slow, any fixed wait deposes each before it has built its graph. | A second extractor that is kept warm |
| A [fifth new job](bugs/extra-workers-kept-to-their-jobs.md) waits on a node that is short of memory, while all its workers are in first passes. | Each extra worker holds a tile, and one too many aborts the node. | A first pass that can be put away on disk |

The release 0.3.0 had three more, which came from its catalogue: new jobs were refused while three of its nodes were dead, three losses on five to seven machines stopped it with a group, and a halted region waited for it. Control has taken its place.
