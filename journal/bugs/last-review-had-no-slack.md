# A job ended stale after a takeover on a busy machine

**Found by** the promise check: `extractor-killed`, in two full runs beside other work. `minority-early` has [another cause](steward-stalls-before-the-end.md).

**How it showed.** The extractor was lost in the first seconds, and the job gained as it should, but its result was stale. The client had waited to its cutoff.

**Cause.** A steward that has taken over owes a review at the end. The time kept for it was one lap at an idle node's speed, with no slack. The runs have no logs of the steward, so this rests on their times.

**Fix.** Two laps are kept, within the same 10% of `--time`. In four runs side by side on six cores, the 30 s job on 500,000 gates ended after 28.2 and 28.8 s before, once stale, and after 24.5 and 26.2 s
with the fix, both fresh. Three of the four, starved so, also gained less than one core's first pass. A node that is slower still leaves the result stale, as it must.

**Cost.** A cluster job searches 2.5 s less for each million gates of its largest group.

**Test.** `a_last_review_has_time_at_half_its_speed`.
