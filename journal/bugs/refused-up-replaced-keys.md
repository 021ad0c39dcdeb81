# A refused `cluster up` replaced an earlier release's keys

**Found by** a tester of [the fix for copies](up-on-an-earlier-copy.md).

**How it showed.** `--nodes 5` on an earlier release's folder of six exited with 2, but left new keys, ports and a cluster file that the earlier release could not read.

**Cause.** The folder was made a cluster of its own before `--nodes` was checked.

**Fix.** The check comes first. **Cost:** none.

**Test.** `a_refused_start_leaves_an_earlier_releases_keys_and_ports`.
