# The promise check wanted a final result to be stale

**Found by** `unreachable-late`, which failed with "it is not marked stale" in 4 of 26 runs with a fault 1.4 to 1.6 s before the deadline.

**Cause.** The search of a 15 s job now ends 1.5 to 1.8 s before its deadline, so the pause often comes after the closing. In the record that was read in full, a paused replica's log had the
closure 0.2 s before the pause, at the result's cost, and the result was written before the pause too. It was final, and so rightly fresh. The judge demanded a stale
result whenever the client exited over 0.5 s after the pause, and another circuit had kept it that long. When none did, the scenario judged nothing.

**Fix.** The recorder reads the replicas' logs while three are still paused. A result with no majority may be fresh only if all five logs have a closure at its cost, or three a confirmed one.
The first version asked only for any closure in three. A second reader found that too lax: the two others could still have a higher ceiling.
`unreachable-in-search` pauses them 0.2 s sooner, so that a group is still lost while it is open.
On an overloaded machine the search ends sooner still, and either scenario may come too late to judge that.

**Cost.** The recorder depends on the stored format of a closure. If that changes, it finds none, and the rule is as before.

**Tests.** `test_a_fresh_result_with_no_majority_needs_an_earlier_closure` and `test_an_honest_record_passes`, in `checks/test_judge_late.py`.
