# A stand-in wrote a result that it could not record

**Found by** a model developer, by reading. No final result was seen to be worse.

**Cause.** If `optimize` stood in for an owner and could not store its result in time, it wrote that with a warning. The owner never saw it, and so could end with a dearer one.

**When it matters.** A stand-in follows saved selections, and no final result is searched dearer than those. So a record is needed only where more gain can be written dearer, or not at all: with gates that are spelt, one-way pairs, a bound on depth, bodies or huge angles.

**Fix.** For such a circuit `optimize` then turns back to the reported best, or to the input if there is none, and says that `fetch` gets the rest. `fetch` with control did so already.

**Not chosen.** Doing so for every circuit loses gain for nothing, and all of it in a job that is too short for a report. Never going beyond the reported best needs no second writing, but loses all that was found while control and the owner were away.

**Cost.** Such a result has less gain, and is written twice. Its proof is copied once even if it is recorded. Neither was timed.

**Left.** These are still written with the warning, since the only other choice is worse than what the user had or was told: what a client carries itself from `--from`, a circuit in pieces, a `fetch` that reaches neither control nor most of the files, and a result that has not come by way of the reported best.

**Tests.** `a_stand_in_that_cannot_record_its_result_gives_the_recorded_one` and `it_keeps_gain_that_no_final_result_can_lack` (scripted).
