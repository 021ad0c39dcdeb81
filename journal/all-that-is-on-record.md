# When `fetch` knows all that was shown

**Problem.** Three holders of a job's files that are cut off still answer and save, while control gives their group a successor on its own side. So both sides have a majority. A client on the small side [missed a better report](bugs/deposed-owner-with-most-files.md), and one on control's side [missed a copy](bugs/fetch-misses-a-copy.md), both with exit code 0.

**What cannot be had.** A client cannot tell dead nodes from a partition. If one side goes on showing better results, the other must doubt its own.

**Decision.** `fetch` always writes what it has, and passes only if it has read all that is on record.

| It reaches | It needs |
|---|---|
| Control | A majority of the files that lacks no former holder |
| No control | All holders of the files, since a successor may begin from any one, and the latest owner that they name |

Only this was built. The others were weighed by reading.

| Option | Why not |
|---|---|
| Always fail without control | It is simpler, but in a large cluster the loss of five voters would fail nearly every circuit for no reason. |
| Show nothing better on control's side while three holders of the files are away | The reported best would stand still until an operator removes them. |
| Note each report in the files first | It costs a save for each report, and the successor of the files would take those too. |
| Let the side without control give only what it knows to be reported | With three of five machines dead, `fetch` would often write the bare input. |
| Doubt on control's side only if a region lacks holders too | A deposed owner's copy can be ahead of its successor though the regions are whole. |

**What is left.** A circuit becomes final though holders of its files are away. It has then weighed every diff, so only a copy that is [written cheaper](bugs/stand-in-could-not-record.md) than a graph with more gain could beat it.
