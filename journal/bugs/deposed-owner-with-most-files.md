# `fetch` goes back beside a deposed owner that has most of the job's files

**Found by** a model tester of [the fix for a deposed owner](deposed-owner-gave-an-old-copy.md).

**Symptom.** Nine nodes, one partition. The small side had the owner and three holders of the job's files. On the large side `jobs` reported 10 two-qubit gates, and `fetch` wrote 10. A client on the small side then got 36 from `fetch` and `store export`, marked `stale`, but with exit code 0 and no fault.

**Cause.** By reading: `confirm_owner` trusts a majority of the notes in the job's files. That majority can lie on the side without control, where no successor can save its address for as long as the cut lasts.

**Fix.** Without control, `fetch` has no doubt only if all five holders of the job's files answer, and so does the latest owner that they know of. A new owner reports nothing before its address is saved there. See [the options](../all-that-is-on-record.md).

**The same mistake.** With a dead owner, a majority of each region was trusted, though those can be former holders too. And a last result passed though a later owner might have reported more.

**Cost.** Without control, a `fetch` of a running circuit exits with 1 if its owner or any holder of its files is away. It still writes the result. A successor's first report waits for one save.

**Tests.** `a_deposed_owner_is_in_doubt_though_it_has_most_holders_of_the_files` and `without_control_a_fetch_passes_if_the_owner_and_every_holder_of_the_files_answer` (scripted), and `the_copy_of_a_deposed_owner_with_most_files_is_in_doubt` on real nodes.
