# `cluster up` rewrote the file of an earlier release whose nodes were paused

**Found by** a tester of the [fix for running ones](up-over-another-release.md), as a lead, and then shown over both earlier releases.

**How it showed.** With all nodes paused, `cluster up` wrote `cluster.toml` as version 3 and waited. Once they ran again, their release could not read it.

**Cause.** Only a refused handshake counted as a sign of another release, and a paused node gives none.

**Fix.** While the file is of an earlier version, every node that runs must answer. Otherwise `cluster up` fails before it writes, and says to run `cluster down`.

**Cost.** It also refuses for a silent node of this release that was started by hand on such a file. **What failed.** Nothing.

**Test.** `up_leaves_an_earlier_releases_file_alone_while_its_nodes_are_silent`.
