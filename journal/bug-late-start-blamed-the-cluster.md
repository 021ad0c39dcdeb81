# A client that had used up its time said that it could not reach the cluster

**Found by** two runs of CI on a machine with four to six times as many busy threads as cores.

**How it showed.** `a_cluster_with_no_search_thread_is_a_fault`, a job of 4 s, ended with exit 2 and "cannot reach the cluster". The cluster was well.

**Cause.** A client spends 0.5 to 0.8 s of processor time on the library's lemmas before it greets the cluster. At such a load that is likely the whole time, so the greeting has none.
That is an inference from these figures: the failing runs kept no timings.

**Fix.** If under a quarter of the time is left for the greeting, the error names `--time`.

**Cost.** None. **What failed.** The job still fails, as it must, and so will that test on a machine that is as busy. It is unchanged.

**Test.** `a_time_that_loading_has_used_up_is_not_blamed_on_the_cluster`.
