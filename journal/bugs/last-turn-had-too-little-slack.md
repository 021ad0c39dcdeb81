# A batch that takes turns kept too little slack

**Found by** CI, where `each_turn_of_a_batch_gets_a_share_of_the_time` overran its 40 s on a busy machine.

**How it showed.** Twelve runs side by side, half of them of an earlier build, ended after 39.6 to 40.2 s. Two were late.

**Cause.** Each turn is planned as a job of its own, with a slack of 2.5% of its own time. So the last of three kept about a third of what a command of 40 s keeps.

**Fix.** The turns of such a batch share the time less the command's slack. That costs it 2.5% of its time, and at most a second.

**Test.** That test, unchanged.
