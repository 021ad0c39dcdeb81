# A review never ended, so a routed result stayed stale

**Found by** the tester of the record, a model. A worker was cut off for 22 s in the first pass of 200,000 routed gates. Five of ten jobs ended stale, and four stayed so in every later `fetch`, with cores busy.

**Cause.** That worker's diffs had lost, and had whole laps of routing at their foot. Weighing each small diff at the top read all of those again, and no ration counted that.
One turn of a review read 644,240 diffs in 38 s. The steward was deposed meanwhile, and each successor began anew.

**Fix.** Large ancestors that lose are paid for from a ration. Once it is used up, their descendants wait, and the newest is weighed first, since it has most of its line's gain.
On the tester's data folders, three fetches of three had been stale after 44 s each. Now the first is fresh after 4 s, and no turn takes a second.

**Other ways.** Shorter turns would have kept the steward, but not ended the review in time for a job's end. Remembering a line's loss is not exact, since two lines can share their rivals.

**Cost.** In such a flood, an old diff that would have won with its ancestors may be weighed only with its conflict component. On that data the result is the same.

**Test.** `a_large_ancestor_that_has_lost_is_seldom_read_again_and_its_line_still_wins`
