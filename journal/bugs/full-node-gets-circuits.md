# A node with a full disk was given new circuits

**Found by** a tester of the fix for [full disks](full-disks-could-not-be-emptied.md), which caused it.

**How it showed.** With three of ten nodes full, 5 of 32 circuits came back unsearched, and other groups had dead seats from the start.

**Cause.** A full node stays up so that jobs can be deleted. It answered a founder's greeting like a healthy one.

**Fix.** A node with no room, or whose `groups` cannot be written, refuses the greeting. The founder passes over it as over one that is down.

**Cost.** Three system calls for each greeting.

**Test.** `a_node_that_cannot_store_a_circuit_is_given_none`, in `crates/regraft/tests/cluster/durability.rs`.
