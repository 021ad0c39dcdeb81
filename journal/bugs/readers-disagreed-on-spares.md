# Readers disagreed about a spare that was ahead of its group

**Found by** two testers, both models: one of [the spares](../spares.md), and one of the clients' record.

**How it showed.** `store best` was stale for good where `fetch` was fresh. After that `fetch`, `status` claimed a loss and advised deleting the job. A stale `fetch` from such a spare also beat the later final result. No third disk had been lost.

| Cause | Fix |
|---|---|
| A group was stale while a spare outdid it. But a spare may hold diffs that were never confirmed, or make more of the same ones. | The best is the better of the two, and is fresh if the group's answer is. |
| A second look gave the spare's selection to the group's read as one that it had seen. A group that had lost everything agreed with it. | A group with spares is read with nothing seen. |
| Otherwise a lost group made even a final result stale. | A final result is fresh from wherever it is had. |
| `status` held the costs that were read against the group alone. | Its best counts the spares. |
| `fetch` did so too, if the spare was silent. | It is then stale, and names no loss. |
| The job's client looked at no spare for its final best. | It does, and checks the way there. If it cannot, its result is stale. |

**Not chosen:** copying only records that are known to be saved. A restarted replica does not know which are, and may be the last to have them. And the spare's steward could still make more of them.

**A failed attempt** called the group stale if the spare had more diffs too. With one unconfirmed diff, a sound group stayed so for good.

**Cost.** A group that has lost three disks is fresh with its spare's best, unless a better one was read. What it saved in its last second or two may be gone unnoticed.

**A silent spare** at first [counted as not ahead](fresh-reads-passed-over-spares.md).

**Tests.** `a_job_ends_with_the_best_of_a_spare_that_is_ahead_of_its_group`, `every_reader_calls_a_final_result_fresh_that_only_a_spare_has`, and the second half of `a_stored_group_that_has_gone_back_is_read_from_its_spare`.

**Since 0.4.0** there are no spares and no catalogue. A group has one set of seats, which control names to every reader.
