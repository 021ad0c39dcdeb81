# Every start stayed in each acknowledgement

**Found by** a reading of the manual's limits.

**How it showed.** After a hundred restarts of one node, a small save sent many times the bytes that it had, for good.

**Cause.** An acknowledgement is a vector that lists every start, which is how one from a lost disk is told to be void.

**Fix.** The vector stays whole, but is not sent whole. A replica takes it as a numbered base whenever over five heads have moved. A peer that says it has the base gets only
those heads, and puts the vector together again. One that cannot drops the status and asks anew. The roster, which the model check runs, is unchanged.

**Cost.** Three bytes in each status, and five more vectors in the memory of a replica whose group has had a restart. Comparing vectors still takes time for each start.

**What failed.** Forgetting old starts was not tried: a late acknowledgement is void only while they are known.

**Test.** `many_restarts_do_not_make_later_saves_larger`. The simulation's restarts and lost messages run the rest.
