# The last result of an owner that was cut off became final

**Found by** a model tester, after the [first fix](final-without-absent-holders.md). One partition cut off the owner with three replicas each of the region and of the job's files. Both sides confirmed diffs. After the heal the result was final and unmarked, and lacked those of the majority.

**Cause.** On its side the old owner heard most replicas, so it halted the region and saved a last result. A successor took any such result that reached the reported best, and weighed nothing. The owner of a circuit in pieces did the same with a piece's last result.

**Fix.** A successor takes a last result unweighed only if the circuit has had one other owner, and none of its groups has had absent holders. Otherwise it weighs the regions, and the old result is one more copy. A piece's last result is not taken ahead of control if control tells of absences.

The short cut could have gone altogether. It stays because a successor would then lower and check a whole circuit only because an owner died between its save and its `Finish`.

**Cost.** After such faults a successor does just that. It was not timed.

**Test.** `the_last_result_of_an_owner_that_is_cut_off_does_not_end_its_circuit`. The rules for a second owner and for pieces have no test of their own.
