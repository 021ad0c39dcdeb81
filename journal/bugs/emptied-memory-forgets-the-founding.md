# An emptied `/dev/shm` forgets that the cluster was founded

**Found by** a model tester of [the fix for wiped nodes](wiped-nodes-forgot-their-cluster.md).

**Symptom.** `/dev/shm` was emptied while the nodes ran. Four of five were then wiped and given fresh keys with a live token. They founded an empty cluster, with no reboot.

**Cause.** By reading: the voters' marks are written again, but the file that records the founding is written only once.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_wiped_nodes_with_fresh_keys_found_an_empty_cluster`, which is expected to fail. It empties the memory while the nodes are down.
