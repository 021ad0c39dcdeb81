# `status --wait` passed though two nodes were parted from control

**Found by** the release's scenario `wait-parted`, once it ran on the united program.

**How it showed.** Two of five nodes were parted from the rest, and the client reached all. `status --wait` exited with 0.

**Cause.** A partition showed only through a replica that could not save. The release always had one, in its catalogue. Control is no group, so a node with no replica gave no sign.

**Fix.** A node that answers the client, and that control counts as down, is named and fails the wait.

**Cost.** After a node's pause, the wait lasts until its next heartbeat.

**Test.** `python3 -m checks full --only wait-parted`, seen to fail. It needs network namespaces, and is not in `quick`.
