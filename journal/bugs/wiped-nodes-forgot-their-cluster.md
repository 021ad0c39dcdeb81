# Wiped nodes founded a second cluster on machines that had run the first

**Found by** a model that reviewed the design. With keys that are read-only or copied anew, nothing told wiped nodes that their cluster exists.

**Fix.** A node that has seen the cluster leaves a file in the machine's memory, beside a voter's mark. A founding counts it as it does the mark beside the keys, and so waits for every listed node.

**Not chosen.** The voter's own mark is also left by a founding that came to nothing, and workers have none.

**Left.** After a reboot nothing is left to tell: `test_known_issue_wiped_nodes_with_fresh_keys_found_an_empty_cluster`. The file names no voters, so it does not help if all the living ones are unlisted and down.

**Cost.** To found a cluster anew under the same ID on the same machines takes all listed nodes, or `cluster recover`.

**Test.** `test_wiped_nodes_with_fresh_keys_found_no_cluster_on_machines_that_remember_one`.
