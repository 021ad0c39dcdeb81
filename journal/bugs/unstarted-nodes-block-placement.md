# Added nodes that had not started blocked new circuits

**Found by** a tester of the operator's tools.

**How it showed.** With five ready nodes and 100 more in the file, 11 of 12 `store create` failed.

**Cause.** Placement swapped dead nodes for the next in line only six times, and each retry walked the same line.

**Fix.** After three failures it asks every storing node at once which of them run, and goes on until no better choice is left. A
slow node comes before a dead one.

**Cost.** One call to each storing node, for a group that meets three failures.

**Test.** `nodes_that_have_not_started_are_passed_over`.
