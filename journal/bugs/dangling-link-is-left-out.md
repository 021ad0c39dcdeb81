# A link to nothing among the inputs is left out

**Found by** a model developer, while it mended [a closed subfolder](subfolder-behind-a-closed-one-is-left-out.md).

**Symptom.** A folder of inputs has a symbolic link to a subfolder that is gone, as when a disk is not mounted. `optimize` writes the other results, says nothing of it, and exits with 0.

**Cause.** Not traced. A link with a circuit's ending fails as it should, so it seems to be passed over by its name.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_link_to_nothing_among_the_inputs_is_left_out`, which is expected to fail.
