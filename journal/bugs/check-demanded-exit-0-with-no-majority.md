# The promise check demanded exit 0 from a job that could not save

**Found by** CI: `three-unreachable` failed once such a circuit had a `fault`.

**Cause.** The judge was wrong. It demanded exit 0 though a circuit lacked its majority for 11 of 14 s, up to the end.

**A first fix was too loose.** It allowed exit 1 where the record showed such a loss, and never demanded it. A second reader found that it would pass the very bug that had been fixed, and excuse `fetch` too.

**Fix.** `checks/judge_exits.py` derives the lost circuits from the record. One that lacks its majority from 40% of `--time` on must have a fault, unless it has moved or was exhausted.
One that had it after 50% must have none, and nor must any result of `fetch`. The middle of the search lies between the two. The exit code follows the faults.
A client that is cut off counts as having no majority: it cannot tell that from a dead cluster, which the nightly unit must see.

**Cost.** None.

**Test.** `checks/test_judge_exits.py`. `three-dead` and `client-cut-off` now fail on `a729cc34`.
