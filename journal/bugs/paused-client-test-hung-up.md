# The test of a paused client failed now and then

**Found by** two runs on a busy machine. `a_client_that_was_paused_follows_a_circuit_that_nodes_have_moved` once died of a signal, and once timed out.

**Cause.** The test stops its client for half a minute, in the test's own process group. If the shell that started the tests ends meanwhile, the group is orphaned, and the system hangs
up on a group that is orphaned with a stopped member. The client takes a hangup as Ctrl-C and closes the job, so no move ever comes. Ending the shell 12 s into the test gave just that timeout. Before the client
[heard hangups](hangup-lost-the-search.md), the same would have killed it. The two runs' logs are gone, so that this was their cause is an inference. Three copies at once on three cores, beside four busy loops, all passed.

**Fix.** The client of such a test has a process group of its own. The test is otherwise unchanged.

**Test.** It passes when its shell ends meanwhile.
