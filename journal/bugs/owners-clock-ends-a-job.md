# A jump of the owner's clock ends a job

**Found by** a model tester of the rules for keeping saved data.

**Symptom.** The steady clock of a circuit's owner jumped by two hours, and a job of an hour was final at once (2 of 2 runs). Nothing was purged. 0.4.0 does the same.

**Cause.** The owner turns the deadline into an instant of its own steady clock, and does not ask control when that has come.

**Fix.** A search that ends over 5 s after its cutoff asks control for the time before it halts anything. If the time has not come, the owner resigns, and its successor goes on. The owner of a circuit in pieces does not ask, but waits for its pieces, whose owners do. In two runs with such a jump, its job of an hour went on.

**That fix had a race,** which CI showed later. If the owner's node also leads control, the leader answers without the time until its voters have borne that out, and the owner took any answer for the time. Run twelve at once, the test failed 3 times in one build and 7 times in a later one.
Our first guess was a plan that is made just after the jump, whose cutoff then looks punctual. The owner now asks in that case too, but that alone left 10 failures in 20. It now asks again until an answer has had the time, within the same 5 s, and 24 of 24 pass.

**Test.** `test_a_jump_of_the_owners_clock_ends_no_job`.
