# A subfolder that could not be listed passed

**Found by** a model tester. `verify IN OUT` said "valid" and `optimize` exited 0, though a subfolder of the inputs could not be read.

**Cause.** The listing warned and went on.

**Fix.** Such a subfolder is an input that cannot be read, named `team/*.qasm`. It fails, and holds up no other.

**Cost.** An input folder with a closed subfolder such as `lost+found` now gives exit 1. Name its files or its other subfolders.

**Test.** `a_subfolder_of_inputs_that_cannot_be_listed_fails_and_holds_up_no_other`.
