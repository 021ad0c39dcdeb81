# A circuit whose upload a recovery had lost failed, though it had diffs

**Found by** a model developer, after [the same was fixed](recovery-failed-a-final-result.md) for a circuit with a result.

**Cause.** Control failed it as never sent. Its holders then had its groups adopted, but only a result could replace that failure.

**Fix.** A saved input replaces it too. The circuit is then stale, with what its replicas have, as those of a lost job are.

**Left.** It counts as failed from its deadline until the adoption, which can take half a minute.

**Cost.** None.

**Test.** `so_does_an_input_that_is_found_with_no_result`, of control alone.

`known_issue_a_circuit_whose_upload_a_recovery_has_lost_is_called_failed` shows what is still open.
