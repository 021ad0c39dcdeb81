# Three false statements about a result

**Found by** reading the code, and in overloaded runs.

| Statement | Cause | Fix |
|---|---|---|
| A circuit that was searched had no `search_seconds` and no saved diffs | The owner asked for the counts once, at the end, and waited as little as 250 ms. | It also asks during the search, each time the job has grown older by a third. Failing all that, the chosen diffs count as saved. |
| An unchanged input of over 4 million gates had the depths of its lowered form | The reading that measures a file in its own gates listed all of them, so it was left out. | It reads in slices. A huge result with as many two-qubit gates as its input is now compared with that too, where it always lost. |
| An earlier layout that lacked memory was dropped like one that does not fit, and the user heard only that no gain holds | `carry_layout` and its caller turned every error into `None`. | A warning names the lack of memory. The earlier proof was kept already. |

**Cost.** The owner and the client each read such a huge file once more, on one core.

**Tests.** `a_search_is_counted_though_no_replica_answers_at_its_end` (cluster-sim), `a_huge_input_that_is_unchanged_has_the_depths_of_its_own_gates` and `a_lack_of_memory_is_not_taken_for_a_layout_that_does_not_fit` (owner).
The last lacks the memory for the placed circuit. None lacks it for the steps before the layout.
