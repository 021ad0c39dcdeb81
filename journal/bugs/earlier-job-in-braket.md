# `fetch` wrote an earlier job's gates, which Braket computes otherwise

**Found by** a tester of the files.

**How it showed.** `fetch` exited 0 with `rx(angle_0/2)` for the input's `rx(0.5*t)`, called with an integer. For a job of `832e77b` with a register `qubit_0` it exited 0 with a result that `verify` refused.

**Cause.** The store has the text that the earlier release made, and not the input's. Only a job with a short ID was searched for marks, and integers were none.

**Fix.** A frame that keeps gates for Braket has format 4. In any other, a division or a remainder of what may have been an integer, or a captured register, fails that circuit with its cause.

**Cost.** The stored text does not tell `t/2` from `0.5*t`, even where it says `1.0*angle_0/2`, or `g(3)` from `g(3.0)`, so some right results need `--force` and then `verify`. Earlier programs cannot fetch a frame of format 4.

**Not done.** A call that the earlier release lowered, such as `g(3)` with `rx(t/2)`, left no mark. It has the specification's meaning, and `verify` with the input refuses it.

**Tests.** `an_earlier_job_that_braket_may_compute_otherwise_is_not_returned`, `an_earlier_program_is_marked_if_it_does_not_tell_integers_from_floats`.
