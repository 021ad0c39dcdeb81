# A node that had missed the new cluster file looked ready

**Found by** a tester of the operator's tools.

**How it showed.** Machines were added, and the old nodes did not get the new file. Their replicas of a new circuit could not answer the new nodes. `status --wait` exited with 0, and one dead machine then stopped saving, with no advice.

**Cause.** A founded replica is ready without a word from its peers, and `status` compared the files only by the catalogue's size.

**Fix.** A node reports the peers that its file lacks. If the client's file has one, that replica does not count as ready, and `status` says to copy the file.

**Cost.** None. An outdated *address* took [another fix](outdated-address-looked-ready.md).

**Test.** `a_node_that_has_missed_the_new_file_is_named_until_it_has_it`, seen to fail.
