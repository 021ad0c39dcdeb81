# A slow machine lost its laps of routing

**Symptom.** On busy cores, laps ended after two seconds with no gain, always with just under a third of their stay left.

**Cause.** A region is late once its stay has fallen to a third. The stay also falls as the search learns that the machine is slow. A late opening took its first route, and a late lean lap in its trials took none.

**Fix.** An opening is late only by the clock. A lean lap that is hurried anneals with the work that is left. [The figures](../laps-that-were-lost.md).

**Tests.** `a_slow_machine_does_not_hurry_an_opening_lap_that_has_time`, `a_rerouting_that_is_hurried_in_its_trials_anneals_with_the_work_that_is_left`.
