# `optimize --force` without control replaces a cheaper result

**Found by** a model tester.

**Symptom.** Three of five nodes died during the run. The folder's 304 `cx` became the bare input's 803, with exit code 1. `fetch --force` keeps the cheaper file in the same fault, as the manual says. A `.gz` input that is half rewritten during such a run gets no result.

**Cause.** By reading: `optimize` always passes on control's last word, so its result never counts as partial. For the `.gz`, it returns the read's error and does not take the stored text.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_forced_optimize_without_control_replaces_a_cheaper_result`, `known_issue_a_gzip_input_that_is_half_rewritten_gets_no_result_without_control`, which are expected to fail.
