# A result of a rewritten input became the final one

**Found by** a model tester, who was given the change that makes stand-ins record what they show. That change caused it, and no release has it.

**How it showed.** An input file was rewritten during `optimize --cluster --from`, and the owner was paused for the last 3 s. `jobs` then gave a final result of 515 gates, though the best of the circuit that was sent had 727. Every `fetch` failed with "the cluster's result is of another input".

**Cause.** The stand-in of `optimize` read the file again and compared it with nothing. It carried gain onto that text, checked the result against that text, and saved it under the manifest of the stored input. The owner ends with the cheapest copy.

**Fix.** The upload keeps the hash of each text that it saves. A stand-in whose file has another hash reads the stored text. The file may also change while it is still being sent, so a record names the hash of the text that it was checked against, and the one function that saves a client's copy refuses any other than the stored input's.

**Not done.** An owner does not verify a copy again before it makes it final. It trusts a client's check as it trusts an earlier owner's. A copy may have another layout than the owner's, so comparing fingerprints would refuse good copies, and the whole check is in the client's crate.

**Cost.** Two hashes of the text for each stand-in, not timed. If the file has changed and no replica answers, `optimize` fails for that circuit, where it wrote a result of the new text.

**Test.** `an_input_that_is_rewritten_after_it_was_sent_changes_no_result` in the scripted `shown.rs`. No test changes the file while it is being sent.
