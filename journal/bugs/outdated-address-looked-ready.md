# A node that sought a peer at its former address looked ready

**Found by** a reading of the [fix for a file that lacks a peer](outdated-node-looked-ready.md).

**How it showed.** A machine was replaced at a new address, and one node missed the new file. `status --wait` exited with 0, though that node could send the new one nothing.

**Cause.** `status` compared only the names in the two files, since machines may rightly know a node by different addresses.

**Fix.** A node reports a hash of its addresses. If the client's differs, the node tries each one that differs. It is `recovering` if it gets no answer from a node that answers the client, and `status` says to copy the file.

**Cost.** One more call, only to nodes with other addresses. Such a node is also named while its link to that peer is cut.

**Test.** `a_node_that_seeks_a_peer_at_its_former_address_is_named_until_it_has_the_new_file`.
