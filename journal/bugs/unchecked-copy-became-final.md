# A client's copy became final unchecked

**Found by** a model tester, whose rewritten input made a client store a result of another circuit.

**Cause.** An owner made the cheapest stored copy final by the cost in its note.

**Fix.** It first checks the copy as a client checks a result, with the same code (`owner/src/examining.rs`), and passes over one that fails.

**Cost.** One check of a proof, only if a copy is cheaper than the owner's own result.

**Test.** `a_stored_copy_that_is_false_does_not_become_the_final_result` (scripted).
