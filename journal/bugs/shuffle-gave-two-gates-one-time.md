# A shuffle gave two entanglers one time

**How it showed.** One search thread on 1,000 machines panicked with `cannot sample empty range`.

**Cause.** The scout's times must rise along each wire. A shuffle draws a new time, and refused it only if the port just before the new place had it. With a rotation
between them, two entanglers could get one time. The gap around one of them can then be empty. The panic itself was not reproduced.

**Fix.** Every port that is passed is compared, and an empty gap is no move. The search's other draws from a range were read, and none can be empty.

**Test.** `two_entanglers_on_a_wire_never_get_one_time_even_with_a_rotation_between_them`

**Found by** a developer, in a large run of [the work towards 0.3.0](../work-towards-0.3.0.md). Fix and test are ported from `296f3b10`, and the test was seen to fail on `a729cc34`.

## The same on the line of `296f3b10`

**How it showed.** One search thread on 1,000 machines panicked with `cannot sample empty range`.

**Cause.** The scout's times must rise along each wire. A shuffle draws a new time, and refused it only if the port just before the new place had it. With a rotation
between them, two entanglers could get one time. The gap around one of them can then be empty. The panic itself was not reproduced.

**Fix.** Every port that is passed is compared, and an empty gap is no move. The search's other draws from a range were read, and none can be empty.

**Test.** `two_entanglers_on_a_wire_never_get_one_time_even_with_a_rotation_between_them`
