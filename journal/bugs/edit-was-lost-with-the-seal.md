# An edit was lost once its folder had lost its attributes

**Found by** the tester of the fixes, a model.

**How it showed.** After `cp -r` of an output folder, a comment was added to a result. A rerun replaced it with no copy and no warning.

**Cause.** A result that still verified counted as edited only if its seal was broken. A missing seal counted as intact.

**Fix.** Without a seal, the circuit is copied unless this run wrote it, or it has the bytes of its successor, or the very bytes that are written for its gates.

**Rejected.** Copying every unsealed result would add a pair and a warning for each circuit each night on a file system without attributes, and after each kill that leaves a bridge.

**Cost.** An unsealed result is written once more, in the background. Not timed. An edit that only exchanges lines of independent gates is not seen without a seal: the text is then another that regraft might have written, of the same circuit.

**Test.** `a_result_that_has_lost_its_seal_is_copied_only_if_it_has_been_edited`.
