# A refused drain goes on

**Found by** a model tester of the rules for keeping saved data.

**Symptom.** One of six nodes was being drained when another died. The command exited with 2 and the words of a refusal, but the node stayed draining. New groups got four replicas although five machines ran (3 of 3 runs in which the death came in time).

**Cause.** The command gives up without taking its drain back, and control takes one back only after `--repair-after`.

**Fix.** A command that has begun a drain takes it back before it refuses. The clients' key may now ask for that.

**Cost.** None.

**Test.** `test_a_refused_drain_is_taken_back`.
