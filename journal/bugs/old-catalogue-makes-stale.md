# A catalogue with some history made every result stale

**Found by** a tester of the fixes to freshness. With 3.5 MB of notes and a link of 100 Mbit/s, every job of 10 s ended stale with no fault.

**Cause.** The client's first read of a majority came after the search, and fetched the whole catalogue from each replica in the last half second.

**Fix.** The client reads what is new from each replica once a second while its job runs.

**Cost.** Five small requests a second. A job that is shorter than that first download is still stale.

**Test.** `a_client_keeps_up_with_the_catalogue_before_it_needs_a_majority`, of the reading alone.
