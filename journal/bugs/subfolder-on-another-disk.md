# Results could not go to a subfolder on another disk

**Found by** a model tester.

**How it showed.** Each failed with "cross-device link".

**Cause.** Unfinished files were all made at the top of the output folder.

**Fix.** They are made in the subfolder itself if that is on another mount.

**Tests.** `test_results_go_to_a_subfolder_on_another_disk`.
