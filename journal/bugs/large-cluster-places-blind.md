# A large cluster places its first groups behind slow links

**Found by** a model developer of [the tests of links](../slow-links.md).

**Symptom.** In a cluster of over 128 nodes, the first groups after a quiet time can get a replica behind a slow link.

**Cause.** Only a smaller cluster waits for new verdicts on its links. A larger one goes by the last ones.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_large_cluster_places_its_first_groups_behind_slow_links`, which is expected to fail.
