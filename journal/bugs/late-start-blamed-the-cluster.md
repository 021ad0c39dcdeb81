# A client that had used up its time said that it could not reach the cluster

**Found by** two runs of CI on a machine with four to six times as many busy threads as cores.

**How it showed.** `a_cluster_with_no_search_thread_is_a_fault`, a job of 4 s, ended with exit 2 and "cannot reach the cluster". The cluster was well.

**Cause.** A client spends 0.5 to 0.8 s of processor time on the library's lemmas before it greets the cluster. At such a load that is likely the whole time, so the greeting has none.
The failing runs kept no timings. With busy loops on its two cores, the client used 0.4 s of processor time in 4 to 21 s before its greeting, and the rest of a job took under 1 s.
Python's `test_a_cluster_does_the_same`, a job of 5 s, fails likewise. If loading leaves it a second or less, it can also return its input, marked stale.
With no `--rules` the lemmas are derived twice, which is 0.13 s of that time.

**Fix.** If under a quarter of the time is left for the greeting, the error names `--time`.

**Cost.** None. **What failed.** The job still fails, as it must, and so will that test on a machine that is as busy. It is unchanged.

**Test.** `a_time_that_loading_has_used_up_is_not_blamed_on_the_cluster`.
