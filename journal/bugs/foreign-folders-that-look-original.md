# A foreign folder that looked like an original still deleted jobs

**How it showed.** An outside check tried more restores after [the first fix](foreign-tombstones.md). Three of them deleted a job on every node:

| Restore | Why it was believed |
|---|---|
| A folder that had run apart is started at the path where it ran, and the cluster has stood still since the copy | It is the very file with which a node was ready, and no peer has a start that it lacks. |
| Four nodes are restored and go on. The fifth comes back with the folder that it had. | The same: nobody has started its seat since. |
| Three copies from another history at once | Any three disks were believed. |

**Cause.** A witness was judged only by what others knew of *its* seat. But it also shows what it knows of theirs. One that has seen starts which the other originals never made
says that all of those were rolled back in place, and more than two such losses are outside the promises.

**Fix.** A witness must leave three disks once the originals that it contradicts are set aside. And three tombstones do not stand if there are originals and none has one.

| Option | Why it lost |
|---|---|
| No witness may contradict any original | Two old copies that go on without the fifth become originals, and the last holder of a confirmed deletion could then lose it. |
| No witness may contradict a majority | Two foreign folders of three would be believed. |

**Cost.** With three nodes, one disk that is rolled back in place while all are stopped looks the same as two foreign ones. Its missing deletions are dropped, and those jobs must be deleted again.

**Left.** Three foreign folders that all look like originals are believed: the disks show two histories, and theirs has more. So are one or two that ran apart without one of five nodes, if they contradict only two.

**Tests.** The last five in `crates/regraft/tests/cluster/operator/forks.rs`. The three fixed cases were seen to lose the job.
