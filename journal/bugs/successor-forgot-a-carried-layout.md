# A successor forgot that its layout was carried

**Found by** the promise check `crossed-storm`, in one run of four: `carried` said 21, though the result had all 268 of last night's gain.

**Cause.** The first round's note gave a successor the layout and the gain of the carried diffs, but not whether the layout was carried too. So the layout's gain was reported as found.

**Fix.** The note says so. Its format had not been released.

**Test.** `a_successor_counts_the_gain_of_a_carried_layout_as_carried`, which gave 25 of 378 before.
