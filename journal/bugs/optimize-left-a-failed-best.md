# `optimize` wrote nothing for a circuit that failed after a best was reported

**Found by** reading the code.

**Cause.** A failure won the race for the circuit's result at once.

**Fix.** Such a failure starts what `fetch` does for it, as a further runner in the race. The stand-in that `optimize` already had could not do it: it knows no pieces and no owner's layout, and may stop at its first gain.
It still wins if the time runs out.

**Tests.** The three `the_reported_best_of_...` in `losses` (cluster-sim).
