# A job that overran said that no node has a search thread

**Found by** `a_short_batch_that_stands_still_is_a_fault`, which failed two runs of CI.

**How it showed.** The fault was "no node that answers has a search thread", though the node had one, and had said so in each earlier survey.
A job that merely lacked the time would have got that fault too. With twelve copies on two cores, the test failed 18 of 24 runs.

**Cause.** The client's last survey comes after a result is written, and gets the time that is left. On a busy machine that is none, so no node answers.
The client then went by the cluster file, which `node --threads` overrides. A node that answered `Busy` counted as having no thread, whatever the file said.

**Fix.** A node that is slow or busy searches if it did when it last answered. The file speaks only for one that has never answered. The test then passed 24 of 24 such runs.

**What failed.** The first answer was to make the test's cluster file agree with its node. That hid the bug, and is undone.

**Cost.** None.

**Test.** `a_node_that_misses_the_last_question_still_has_its_search_thread`.
