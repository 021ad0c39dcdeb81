# An adopted job had no circuits, and `fetch` exited with 0

**Found by** a tester, which is a model, in the [second trial](../union/second-trial.md).

**How it showed.** A whole restore missed one node, which alone held a later job. The others took empty seats on its word before it was refused. After `cluster recover` they had the job adopted as finished, with no circuits.

**Cause.** A job with a group of files and no notes got a stand-in circuit only if that group was past the stage `Placed`. But the stage does not show that a group has never held anything.

**Fix.** Any group but a bare one gives the job that circuit, so `fetch` fails until the missed node is readmitted.

**Cost.** A job that control has lost before its first upload also fails to be fetched.

**Test.** `only_a_job_with_no_files_is_adopted_without_circuits`. The tester's script showed the fault in 5 of 5 runs before, and not in its one run after.
