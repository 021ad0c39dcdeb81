# A worker went from trek to trek, and never left a circuit

**Symptom.** A worker gave 18 s to a circuit that had stopped gaining after one, while others in its batch still gained.

**Cause.** A worker stays beyond its lease while a trek is under way, and chooses a circuit only when it asks for the next lease. With short gaps between treks, one was under way whenever it looked.

**Fix.** No trek begins once the lease is over. [The measurements](../wide-circuits.md) are with those of the treks.

**Tests.** `a_worker_that_stays_for_a_trek_is_overdue_until_its_lease_is_extended`, `a_worker_that_is_overdue_begins_no_trek`.
