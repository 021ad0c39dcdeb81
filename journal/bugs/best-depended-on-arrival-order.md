# The best of three diffs depended on their order of arrival

**Found by** the tester of the store, a model, with `store save` and no fault. A fresh best lacked a saved gain in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| A parent loses one gate, and its children gain one and two. In that order the first child was never chosen. | It could not pay for the parent, and was not weighed again when its sibling had. | An exchange unsettles each losing ancestor that it brings in. |
| Of two diffs that close a cycle of 400 gates, the first was kept. | A refused diff watched 64 gates at each end of its cycle, so the other never joined its component. | It watches the whole cycle, but only the two-qubit gates, since no change to the others breaks it. |
| Of two diffs that need the same spare T gates, the first kept them. | They share no gate, so they were in no one component. | While a diff waits for rotations, its component is solved again with those of the diffs that wait too, or could free some. |

The same mistakes kept out a diff whose cycle a later one breaks in its middle, and one that needs the T gates of a diff with no gain.

**A failed attempt** forgot a diff that had given up its rotations in the joint component, so a later saving did not bring it back. That showed in the 869th random set.
I first blamed the marks of which diffs are unsettled, wrongly. The 2,622nd needed an ancestor that adds rotations to be unsettled like a losing one. Then 20,000 sets passed.

**Bounds.** Once 65,536 gates are watched in all, a diff watches 256 as before. The joint component had the last twelve diffs that wait, and the last twelve that could free rotations, which was [too few](merges-crowded-out-contenders.md).

**Cost.** A second solution for components that contend for rotations, out of the same ration of work, and up to about 5 MB for watched gates.

**Tests.** `extraction::order` (extract) compares every order of small sets with brute force. Four of its five tests failed before.
