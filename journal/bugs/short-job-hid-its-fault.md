# A job with less than ample time hid its fault

**Found by** a tester, which is a model, and known in part from [an earlier fix](starved-holder-kept-a-circuit.md).

**How it showed.** With one full disk of three, 100,000 gates in 6 s were never saved. A batch of 100 tiny circuits got no search in 20 s from a starved worker. Both exited 0, with a warning that time had run out.

**Cause.** Without ample time for the whole batch, only a named cause made a fault. The survey of the nodes counted neither full disks nor machines when it asked whether a group can save. Starvation has no cause that a node could name.

**Fix.** The survey counts both. And a job that *stands still* has not lacked time: none of its circuits was read, sent or first searched for half of its time, up to the end, and that stretch is ample for its largest circuit.

**Cost.** Such a job on an overloaded cluster exits with 1 where it had warned.

**Rejected.** Counting the time needed only for the circuits that were searched: a large circuit that is still being sent, or is in its first pass, rightly keeps small ones waiting.

**Left.** Under 2 s, or in too little time for its largest circuit, nothing tells a starved job from a short one. It gets the warning.

**Tests.** `a_short_batch_that_one_full_disk_of_three_keeps_out_names_it`, `a_short_batch_that_stands_still_is_a_fault` (cluster); `replicas_that_are_left_on_too_few_machines_cannot_save` (client).
