# A first pass that was starved in a job's last second passed for lack of time

**Found by** a reading of the fix for [unsearched circuits](starved-holder-kept-a-circuit.md).

**How it showed.** In a short job, a small circuit whose worker got no core was unsearched, with a warning and exit 0, unless its lease was a second old.

**Cause.** The steward called for a rival as soon as the holder was overdue, but waited a full second before it called that a fault, and looked only four times a second.

**Fix.** It is a fault as soon as the holder is overdue: after three times its lease, and 0.3 s at least, which is also when a steward counts as late. The steward wakes for that.
A healthy holder reports within milliseconds of the search's end, and a circuit with a report has no fault.

**Cost.** A short job whose workers are over 0.3 s from their stewards may exit with 1 where it had warned.

**Not a fault.** A circuit whose first lease came in the last 0.3 to 0.45 s had waited for the whole job, which is lack of time.

**Tests.** `a_first_pass_that_is_starved_in_a_jobs_last_second_is_a_fault`, which was expected to fail, and
`a_small_circuits_silent_holder_is_a_fault_as_soon_as_it_is_overdue_and_no_sooner` (job).
