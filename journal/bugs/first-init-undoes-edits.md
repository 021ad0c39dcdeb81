# The first `cluster init` after an upgrade undid edits of `cluster.toml`

**Found by** a tester of the operator's tools, in a fix of this release.

**How it showed.** A node that had been replaced under e74ece1, by editing its address, went back to its dead machine when two others were added.

**Cause.** Edits are told from the hosts file's changes by `last-hosts`, which no earlier release wrote. Without it the hosts file won.

**Fix.** Without that record, `init` refuses to move a node that answers at its present address, and keeps a `machine` that the line does not give. It names
each change of `store`, `search` or `threads`.

**What failed.** Keeping those three too. A line that has lost its `store=no` looks the same as one that never had it, and e74ece1 obeyed the line. So the
changelog said to copy such edits into the hosts file, until [a later fix](first-init-undoes-settings.md).

**Cost.** That once, a running node must be stopped before it is moved. While all nodes are stopped the hosts file still wins, with a note.

**Test.** `the_first_init_of_an_earlier_releases_cluster_undoes_no_edit`, seen to fail.
