# One verdict from CI

**Problem.** `.ci/run` ran three suites at once, two of them with a test on each of 32 cores. A test of a cluster starts up to 12 nodes, which search at a low priority. So tests with a deadline
were starved now and then: the design review ran 174 tests, 23 at a time on three cores, and seven failed. A hang named no test, and Python packages changed under the tests.

| Option | |
|---|---|
| Half as many test threads | Tried in `296f3b10`. The suites still overlapped, and two tests failed at loads over 100. |
| Retries, or longer deadlines | They hide bugs of the product. |
| **Suites in turn, under nextest** | Taken. A test is a process with a time limit, and counts for the cores that it keeps busy. |

A cluster that searches counts for four cores, and one that only stores for two, since it mostly waits. The weights are estimates. Python packages are pinned in `.ci/constraints.txt`.
Every suite runs even if an earlier one has failed, so that one run shows all failures.
