# A race switched the stages' budgets off

**Found by** a reading of the history. After 6 s, large Toffoli circuits [kept 43% more](../stage-budgets.md#still-later-on-large-toffoli-circuits) than with `b029919`, since `mirrors` took all the time.

**Cause.** A first pass that is followed by a race must not give way to walks. That was arranged by telling it no time at all, and with no time known every stage's allowance is
unlimited. Adders and multipliers repeat, so they have races.

**Fix.** The pass is told its time, and that it goes first.

**Cost.** On such a circuit a slow stage is now stopped or skipped in a short run, as on any other. One run each on a busy machine, with about 5 s of search: `multiplier_n400` kept 118,211 `cx`
where it had kept 168,588, and `adder_2048` 24,561 where it had kept 22,038. After 30 s they kept 69,511 and 20,471, against 72,319 and 20,472. The series against `b029919` needs a
quiet machine, and was not run again.

**Test.** `a_first_pass_before_a_race_keeps_to_its_time_and_does_not_give_way` (search).
