# A job ended as much later as `submit` had waited for control

**Found by** the cluster's simulation, in one of 850 seeds. A partition had left the leader with dead connections, and it committed nothing for 6 s. A job of 15 s then took 20.

**Cause.** Control counts a job's time from when it accepts the job. The client took off only what it had spent before it asked. `optimize` sets its own deadlines, and was not affected.

**Fix.** If a second or more has passed, `submit` brings each circuit's deadline forward once all are sent. The job keeps half of its time at least.

**Cost.** One more proposal, in that case.

**Test.** `a_job_is_on_time_though_control_is_slow_to_accept_it`
