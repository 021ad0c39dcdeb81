# Barriers hid a greater depth

A known issue of an earlier release. A result that removed no two-qubit gate could be deeper than its input, as Qiskit counts depth.

**Cause.** One depth counted no fence, and the other counted all. Qiskit counts measurements and no barriers, so a path through a barrier could hide a
longer one through a measurement.

**Fix.** The second depth leaves barriers out. No cost is known.

**Test.** `barriers_do_not_hide_that_more_gates_wait_for_a_measurement`.
