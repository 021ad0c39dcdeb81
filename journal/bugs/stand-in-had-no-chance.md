# A client that was behind wrote bare inputs

**Found by** the promise check `at-the-deadline`, and by 700 circuits in 15 s on an overloaded machine: up to 57 were written as they came, with `did not arrive in time`.

**Cause.** Once its time was over, a stand-in was written before its first look. A client with no processor in its last second, or one with more late circuits than it has room for,
opens its stand-ins only then. The gain was a few round trips away.

**Fix.** If control has heard of gain, the bare input is written only after the cluster has had its chance to answer, counted in the client's own turns. If a replica answers, the stand-in gets 2 s more.

**What failed.** Waiting longer for a cluster that is still finishing circuits only moves the moment at which all the rest are given up.

**Cost.** Such a client ends later still. One that is cut off in the last 3 s of a large batch waits until control has been silent that long.

**What is left.** With five nodes and the client on one shared core, those 700 circuits take 22 to 46 s. Five of six runs still exited with 1, as before: three because control stopped answering, and two
for a false blame that was mended afterwards (below). Neither build said `did not arrive in time` there, so only the simulation shows this fix.
After that, five of five runs on one or two cores failed because control was silent. Giving stand-ins their chance even then did not help: four of four failed so, and it was not kept.

**The first fix made punctual clients late too**, by up to 3 s in 2 of 520 simulated runs, when a replica answered but the gain was out of reach. A stand-in that has had 20 of its own turns
before its time is over now gets no more. We first took 50, but a punctual one has only about 45. `a_punctual_client_does_not_wait...` was 1.2 s late before.

**Also.** In `huge-batch`, 311 of 702 results said `interrupted`, though nobody had stopped the job. An owner took any deadline that it heard of late for a stop. Control now says which it is.
And inputs that were sent in the last moment got a fault for mere lack of time: `no node has begun on it yet`, or `the cluster lacks the memory for its owner`. Those two have no test.

**Tests.** `a_client_that_gets_no_processor_in_its_last_seconds...` and `a_circuit_that_hears_late_of_its_deadline...` in `scripted/deadlines.rs` of `cluster-sim`.
