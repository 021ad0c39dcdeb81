# `fetch` returned an earlier release's job that was not equal to its input

**Found by** a tester of the operator's tools.

**How it showed.** A job of e74ece1 with `def ln` or a bare `barrier;` was fetched after the upgrade with exit 0. `verify` refused the result.

**Cause.** The store holds what the old reader made of the input, and not its text. The read-back compares with that.

**Fix.** `fetch` and `store export` fail a circuit of an earlier release's job whose frame bears a mark of those mistakes: a subroutine with a built-in
gate's or function's name, or a `barrier` or `delay` on just `$0` to `$k`, with higher qubits in use. The job's ID tells the release.

**Cost.** An earlier job whose input spelt out such a barrier fails too, and must be run again.

**What failed.** Nothing marks a gate that b029919 took for a standard one by sampling its angles, nor the release of a group from `store create`. Only `verify`
with the input tells, and the changelog says to run it.

**Test.** `what_an_earlier_release_may_have_misread_is_not_returned`, seen to fail.
