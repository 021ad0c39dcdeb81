# A link to nothing among the inputs is left out

**Found by** a model developer, while it mended [a closed subfolder](subfolder-behind-a-closed-one-is-left-out.md).

**Symptom.** A folder of inputs has a symbolic link to a subfolder that is gone, as when a disk is not mounted. `optimize` writes the other results, says nothing of it, and exits with 0.

**Cause.** Whatever could not be examined counted as a folder, unless it was absent. A link whose target is absent fell under that exception.

**Fix.** Such a link fails as a closed subfolder does. Only its name can tell what it stood for, so one with a file's ending, such as `notes.txt`, is left out with a warning.

**Cost.** A folder with a dead link such as `latest` now gives exit code 1.

**Test.** `so_does_a_link_to_nothing_that_may_have_been_one`. An older test had a dead link `log` that must not fail, which is now `log.txt`.
