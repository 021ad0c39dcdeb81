# An input that is edited during a job can spoil its final result

**Found by** a model tester of the rule for shown results.

**Symptom.** The input of `optimize --from` was rewritten after it was sent, and the owner was paused for the last 3 s. `wait` exited with 0 and `jobs` called the circuit final, but `fetch` said that the result was of another input. The true result could not be fetched any more.

**Cause.** The client that stands in reads the file again, compares it with nothing, and saves its result under the sent input's manifest. The owner promotes a copy that claims to be cheaper, unchecked.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_an_edited_input_spoils_the_final_result`, which is expected to fail.
