# Two more ways to lose the work of `--from`

**Found by** a model developer, by reading.

**Symptom.** A result that a late client writes for itself has no carried layout. A power loss just after the output folder is made can leave it without the name of the earlier folder.

**Cause.** By reading: only an owner carries a layout, and the mark is written after the folder is made.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_client_that_is_cut_off_carries_no_layout` is expected to fail: it leaves 153 two-qubit gates where the night before left 85. The power loss has none.
