# `fetch` goes back beside a deposed owner that has most of the job's files

**Found by** a model tester of [the fix for a deposed owner](deposed-owner-gave-an-old-copy.md).

**Symptom.** Nine nodes, one partition. The small side had the owner and three holders of the job's files. On the large side `jobs` reported 10 two-qubit gates, and `fetch` wrote 10. A client on the small side then got 36 from `fetch` and `store export`, marked `stale`, but with exit code 0 and no fault.

**Cause.** By reading: `confirm_owner` trusts a majority of the notes in the job's files. That majority can lie on the side without control, where no successor can save its address for as long as the cut lasts.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_deposed_owner_with_most_files_gives_an_old_copy`, which is expected to fail.
