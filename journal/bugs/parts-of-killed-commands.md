# A killed `rules` or `generate` left hidden files for good

**Found by** the tester of the fixes, a model.

**How it showed.** `.regraft-*.part` files stayed beside the output of a killed command, whatever was run there later.

**Cause.** Only a job [removed orphans](parts-of-killed-clients.md), and only in its output folder.

**Fix.** Every process does so before its first staged file in a folder. That costs one listing of the folder.

**Test.** `a_command_that_dies_in_its_write_leaves_no_part_of_a_library_or_circuit`.
