# A circuit with a majority and a steward ended stale

**Found by** the promise check's `unreachable-late`, as "a circuit with a majority was affected". That record was not kept, and 26 runs did not repeat it.
Pausing three of nine nodes within 30 ms of a job's first halt did, in 3 jobs of 42.

**How it showed.** Each time two of the group's replicas were paused, and not its steward. All five logs ended with the closure, and none had a confirmation.

**Cause.** Once a closure is saved, the client reads until three replicas say so. A replica says so only when it has itself heard that three hold the closure, which can be a moment after the client.
Each was asked once. So with one early answer and two silent replicas the client waited for those to count as down, 1.5 s, and the job had 0.7 s left.

**Fix.** Once a majority has answered, `Client::close` waits 100 ms for each other replica, and then tries again.
The wait doubles with each try, for a group that needs a slow replica. Another try was already safe, since no closure names less than an earlier one.

**Cost.** A group whose replicas answer over 100 ms apart may be sent its closure twice.

**What is left.** The same fault left such circuits stale in 2 of 66 jobs of 6 s afterwards, on a debug build at a load of 94 on 32 cores. In the logs that were read, the
closing had reached its closure or its confirmation when time ran out. Each step can lose 0.1 s to a silent replica, and such a job has about 0.6 s for all.

**Test.** `a_majority_closes_a_group_though_two_replicas_fall_silent_after_the_closure` (node), which times out without the fix.
