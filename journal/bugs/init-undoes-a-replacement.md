# `cluster init` undid a replacement

**Found by** a tester of the operator's tools.

**How it showed.** A replacement's address was edited into `cluster.toml`, as the manual said. A later `init`, to add a node, put the dead
machine's address back without a word.

**Cause.** `init` took every setting from the hosts file.

**Fix.** It keeps a copy of the hosts file, and leaves alone an edited setting that the hosts file has not changed since. It names
each node that it moves. The manual has the address changed in the hosts file.

**Cost.** One more file, `last-hosts`. The first `init` in a folder of an earlier release has none, so it only names the move.

**Test.** `init_keeps_an_address_that_was_edited_in_the_cluster_file`.
