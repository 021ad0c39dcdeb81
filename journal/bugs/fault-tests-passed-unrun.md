# Fault tests passed without running

**Found by** the design review.

**Cause.** The tests of full disks printed a line and passed where `unshare -Urm` failed. `.ci/run` left out the partitions where it could make no network namespace.

**Fix.** Both now fail there.

**Cost.** All tests pass only on a machine that allows namespaces, and `.ci/run` needs root.

**Test.** Those of `operator/full.rs`. The code that skipped them is gone.
