# A far cluster returned bare inputs

**Found by** a test with 100 ms on every round trip. `optimize --time 10s` quit after 8.5 s with its inputs and exit code 1, though the job had gained 55%.

**Causes.** There were three, and the first guess, that the client allowed for no round trips, was only one of them.

- An owner heard of its deadline 1 s ahead. At that distance it needs over 2 s to end its search and save.
- An owner timed a save by saving one note again. Its own replica had that note and answered at once, so it planned as if the network took no time.
- The client kept 1.4 s back for downloads, but gave up before those began, and so left that time unused.

**Fix.** The notice and a stand-in's lead grow with the measured round trip. An owner times pings to most of its files' holders. The client waits until it must write.

| Ten circuits in 10 s, at 100 ms | Gates left of 8,760 | Stale |
|---|---|---|
| Before | 8,760 | All |
| With the notice and the lead | 6,701; 7,204 | 2; 8 |
| With all three | 4,392; 4,353 | None |

**Left.** A job needs about 27 round trips before its first search, most of them on cold connections, and as many to end. So at 200 ms, 10 s are too short to search.

**Test.** `a_short_job_on_far_machines_is_final_and_on_time`.
