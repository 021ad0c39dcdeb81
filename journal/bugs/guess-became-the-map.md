# `fetch` took its guess at an earlier job's directions for the map

**Found by** a tester of the fix for [earlier jobs with swaps](old-job-with-swaps.md).

**How it showed.**

1. Even `fetch --force` failed a job with a swap, if its library turns `cz` but not `cx`.
2. On a two-way map, `fetch` set a cheaper valid result aside, and said that the map lists only `0 1`.
3. A swap beside two opaque gates came back against a one-way map.

**Cause.** The guess became the job's map if the library could turn any gate at all, and so it refused results and judged the folder's files.
And a file was taken to spell its swaps out if it had as many two-qubit gates as its lowered circuit. A swap adds two there, and each opaque gate takes one away.

**Fix.** The guess is kept apart from the map, and only turns a result whose gates can all be turned. A cheaper result in the folder that has a doubtful direction stays, and its circuit fails, since it may be against the map.
Kept calls on two qubits are counted with the lowered gates.

**Cost.** That `fetch` exits with 1 on a two-way map too, and needs another `--out`. The input and the result of such a job are each spelt once more.

**Still open.** A file's own gate on two qubits that has no two-qubit gate in it also takes one away, so exactly two such calls for each swap hide the swaps. With an empty body the store holds just what it holds for a two-way file that spells them out.
Never trusting the count would close that, but would turn or refuse the results of those files.

**Tests.** `an_earlier_job_whose_swap_cannot_be_turned_is_returned_by_force`, `a_cheaper_result_is_not_replaced_on_a_guess_at_the_directions` and `kept_gates_do_not_hide_an_earlier_jobs_swap`, all seen to fail;
`known_issue_gates_that_join_no_qubits_hide_an_earlier_jobs_swap`. Real jobs of e74ece1 and b029919 showed all three before and none after.
