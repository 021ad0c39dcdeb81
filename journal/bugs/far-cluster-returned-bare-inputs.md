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

**Left then.** A job needed about 27 round trips before its first search, most of them on cold connections, and as many to end. So at 200 ms, 10 s were too short to search.

**Test.** `a_short_job_on_far_machines_is_final_and_on_time`.

## Fewer round trips

A trace of every call in a simulated job at 200 ms showed which calls wait for which. These went in together, so what each saves is counted, and was not timed alone.

| Change | Round trips saved |
|---|---|
| Control's answer to `Place` has the group's seats. A job places twice. | 2 |
| An owner's first question brings the seats of its files. The leader answers it without asking the voters: any state with the owner's epoch has all that earlier owners did. | 2 |
| A client that has no answer after 50 ms connects to all nodes of a small cluster at once | 2 to 4 |
| The inputs of a job of up to 1 MiB take their group's note along | 2 |
| Links are tested when a job is submitted, and not at its first placement | 2 |
| A client downloads a result's files beside its report | 1 |
| A client took a `Watch` for one round trip, though it takes two. So it kept back 14 and not 7. | 7 |

An owner also ended its search halfway to its cutoff, counted from its own start. At 200 ms that was before any worker had a tile. It now counts from 12 round trips later.
And it took control's usual two round trips for the end of a fault, and so made its last look twice. Without that, 27 of 50 results were stale, against 39. Their gates did not differ.

| Ten circuits of 8,760 two-qubit gates in 10 s: gates left | Before | Now |
|---|---|---|
| 100 ms | 6,239; 4,364 | 4,233; 4,494; 5,239 |
| 150 ms | 8,655 | 5,212; 5,455; 6,252; 6,857 |
| 200 ms | 8,760; 8,760 | 5,388 to 8,183 in 15 runs, with a median of 6,822 |

These are six nodes on six cores of a machine whose load was 80 to 190, behind a device that delays every packet. "Before" is a release build, and "now" are two test builds, with and without the second last look. `bfebd4b7` cuts 52% at 200 ms.

**False faults.** Two turned up at 200 ms, both "though the job had the time". An owner that holds its files saves in one round trip and not two, so it took the distance for half. It now goes by its pings.
A client left the round trips out of its own judgement. The test of the first is `far_machines_are_not_blamed_for_a_job_that_is_too_short_for_them`. The second has none.

**Left.** At 200 ms about half of the results come too late, and the client writes their gain as `stale`. Each step of the start still waits for the one before it.
