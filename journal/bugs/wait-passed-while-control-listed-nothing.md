# `status --wait` passed while control could confirm nothing

**Found by** a model tester of the operator's tools, on 06930d9e.

**Symptom.** Three of five nodes got `--no-store`. No job could begin, but `status --wait` exited with 0, though it printed control's error.

**Cause.** The wait looked at the nodes and the advice, and not at that error. Without control's list of jobs it cannot know what the nodes should hold.

**Fix.** That error fails the wait too, and so does a cluster with under three storing machines, which the advice names.

**Wrong guess.** The error alone seemed enough. But if the cluster file is edited under running nodes, control lists its jobs, and still none can begin.

**Cost.** None.

**Test.** `a_wait_fails_while_too_few_machines_store`.
