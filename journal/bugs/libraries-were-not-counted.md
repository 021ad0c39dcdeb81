# Many libraries aborted every node

**Found by** a tester, a model. About 80 running jobs, each with its own 8,000 rules, aborted nodes of 1 GiB.

**Cause.** Each library took 7 to 15 MiB on every node, and all of them together counted as part of a node's fixed base.

**Fix.** Control [counts the libraries in use](../admission.md#libraries), and a circuit whose library does not fit waits with that cause. A replica, an owner and a worker each ask for the memory before they load one.
The cache of unused libraries is bounded in bytes.

**Cost.** Nodes of 1 GiB search about five such libraries at once, and nodes of 4 GiB over thirty.

**Tests.** `libraries_take_turns_and_each_counts_once` and `test_many_libraries_take_turns`.
