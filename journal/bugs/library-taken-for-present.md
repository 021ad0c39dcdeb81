# After a deletion, short jobs were never searched

**Seen.** The promise check `fetch-deleted` failed in three runs of three. After five to seven jobs of 5 s had each been deleted, no later one was opened to workers.

**Cause.** A client remembers which nodes have a library, and sends them roots without it. That client used to end with its job, but an owner's lives as long as its node.
Once the nodes had removed the library with its last job, each root waited 2 s at each of five replicas before it was sent whole. I first suspected the tests of links.

**Fix.** What is remembered holds for one job. Jobs that start together now send their libraries more often.

**Test.** `fetch-deleted` has since held in four runs of four. The failed nodes had empty files for the library. A shorter script showed nothing on either build, since its nodes had not yet removed theirs.
