# A release's cheaper placed result gave way to a dearer one

**Found by** a tester of the connectors.

**How it showed.** `a729cc34` had placed a file with no include in 2 `cx`. A short rerun wrote 16, and kept the old pair only as a copy.

**Cause.** Such files are now written with no include. A result in other words was written anew in this run's frame, which has another layout, so a placed one could not be kept.

**Fix.** It is written anew in the frame to which its own proof leads. It is still only copied if its proof is a bridge, or if it would then act on a qubit that is in no pair.

**No bug.** `verify` with a map refuses that release's result if it has an `id` on a qubit in no pair. A device refuses that too, and it still verifies without the map.

**Test.** `a_cheaper_placed_result_of_a_release_is_kept_and_written_anew`.
