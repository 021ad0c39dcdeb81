# A subfolder behind a closed one was left out

**Found by** a model tester.

**How it showed.** A subfolder of inputs lay in a folder of mode 644, or behind a link into a closed folder. `optimize` and `verify` left it out and exited with 0.

**Cause.** The listing took an entry that it could not examine for no folder.

**Fix.** A folder that cannot be entered fails as one that cannot be listed does, and so does a link whose target cannot be examined. A link to nothing is still left out, unless it is named like a circuit.

**Tests.** `so_does_one_behind_a_closed_folder`.
