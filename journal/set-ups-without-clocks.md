# Set-ups without clocks

**Problem.** A [review](union/review-of-tests-2.md#set-ups-that-still-have-a-clock) found about thirty cluster tests whose premise came from a sleep or a short `--time`.
On a slow machine such a test fails, or passes and shows nothing.

| Option | |
|---|---|
| Longer sleeps and times | CI grows, and the premise is still a guess. |
| `--tries` | A cluster has none. |
| A longer time after each miss, as one test had | It is a retry. |
| **Wait for the state, and then stop the job** | Taken. `Probe`, in the tests' harness, reads control's state and the stewards' quotes. |

| Premise | It was | It is |
|---|---|---|
| A job has been searched, or has carried | `--time` of 3 to 15 s | `--time=1m`, and `stop` once each region has a saved search and the count that the test needs |
| A first pass is over | `tries > 0` | The steward says that a search is saved. |
| Control knows that a node is full or mute | 4 s | Control's state has it. |
| Replicas know that two share a machine | 4 s | Their `seats` files have it. |
| A finished log is at rest | 12 and 8 s | Its `seats` file has a summary. |
| Fetches are under way | 0.3 s | Three have ended. |
| A restored node has run alone | 2 or 7 s from its spawn | As long by its own uptime |
| A circuit is announced | 2 s | Its three replicas are ready. |
| A group is not among the 16 newest | 1.1 s | Nothing. Only a finished group now begins asleep, so two tests were renamed. |
| A full disk is known before `store create` | 4 s | Nothing. It must succeed whether or not control knows. |

**Cost.** Those jobs now end by `stop`, and not at their deadline, and most search for less time than before.

**Left.** Two sleeps can fail no test by being too short or too long. `expect_every_result` waits 5 s in which the client must not die.
`a_best_that_was_shown_is_in_the_result_though_most_replicas_then_fall_silent` waits 21 s for an owner to poll less often, which nothing shows.

**A wrong guess.** The first version also waited for a second round, for fear of losing those that a short job has. But a job of 10 s has one round, and in one of two minutes the first
lasts about 40 s. Placing a free layout also takes up to 40% of `--time`. So that wait ran into the harness's patience of 60 s in one run of three. The job's own deadline is now its only limit.
