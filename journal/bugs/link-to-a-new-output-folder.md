# A link to a new output folder fails the first run

**Found by** a model tester of [the fix that caused it](dangling-link-is-left-out.md).

**Symptom.** The folder `in` has a link `results` to `../out`, which does not exist yet. `optimize in --out out` writes its results, but says "cannot read in/results: Is a directory" and exits with 1. A second run passes, as the first did with 0.4.0.

**Cause,** by the symptom. The link leads to nothing when the inputs are listed, so it counts as an input that will fail. By the time it is read, the run has made the folder.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_link_to_a_new_output_folder_fails_the_run`, which is expected to fail.
