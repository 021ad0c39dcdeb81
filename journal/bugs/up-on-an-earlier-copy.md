# A copy of an earlier release's folder kept the original's keys

**Found by** a tester of the operator's tools.

**How it showed.** The upgrade was tried on a copy of a stopped cluster's folder, and then done on the original. `cluster delete` with the copy's file destroyed the original's job.

**Cause.** Earlier releases recorded no path, and a folder with none counted as [a copy](up-on-a-copy.md) only while the original answered.

**Fix.** A folder that has data and no recorded path gets new keys and ports at the first `cluster up` that finds all of its nodes down.

**Cost.** So does every original, once. Whoever has taken a copy of its `cluster.toml` and keys needs the new ones.

**Test.** `a_copy_of_an_earlier_releases_folder_cannot_reach_the_original`, seen to fail. Real folders of e74ece1 and b029919 are separated too.
