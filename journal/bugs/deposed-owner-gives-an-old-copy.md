# A deposed owner gives an old copy

**Found by** a model tester of the rule for shown results.

**Symptom.** A partition left the owner with two of five nodes. After `jobs` and `fetch` had shown 10 gates, a client that reached only those two got 36 from `fetch` and `store export`, with exit code 0. `fetch --force` replaced the cheaper file.

**Cause.** `fetch` has no doubt whenever any owner answers, even if neither control nor a majority of the notes does. The old owner answers from the copy that it has kept.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_a_deposed_owner_gives_an_old_copy`, which is expected to fail.
