# The library of a kept job was removed while its folder was away

**Found by** a tester of the fix for [a node's growth](node-growth.md), which caused it.

**How it showed.** Nodes ran for 10 s before `groups` was mounted. With the logs back, all five replicas lacked their library and `fetch` failed.

**Cause.** The scrub removed every library that no group had asked for since the start.

**Fix.** It removes only a library that a deleted group has asked for, and no other. **Cost:** one whose last job is deleted before its replica has opened stays on disk.

**Test.** `no_library_is_removed_while_a_folder_is_unread_or_away`. It replaces a test that expected an unknown file to be removed.
