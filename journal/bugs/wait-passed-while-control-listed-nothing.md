# `status --wait` passed while control could confirm nothing

**Found by** a model tester of the operator's tools, on 06930d9e.

**Symptom.** Three of five nodes got `--no-store`. No job could begin, but `status --wait` exited with 0, though it printed control's error.

**Cause.** The wait looked at the nodes and the advice, and not at that error. Without control's list of jobs it cannot know what the nodes should hold.

**Fix.** That error fails the wait too. The advice still does not name the lack of storing machines.

**Cost.** None.

**Test.** `a_wait_fails_while_control_cannot_list_its_jobs`.
