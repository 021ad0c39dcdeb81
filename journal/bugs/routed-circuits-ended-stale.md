# Large routed circuits ended stale with no replica lost

**Found by** a night on 400 machines. Six routed circuits were stale though their groups kept a majority, four were still so in a later `fetch`,
and one steward kept a core busy after its job. The tester of the record, a model, reproduced it with 100,000 routed gates and a worker that was cut off
for a while, and also with Ctrl-C alone. In one job the same 11,454 diffs were reviewed over 40 times.

**Cause.** A result is fresh only once no review is owed, and one is owed whenever the extractor's count of doubts has risen since the last.
That count rises with each conflict that is solved, and solving is rationed by gates. A lap of routing is one diff of thousands of gates, so a few of its rivals
use up a turn's ration, and up to 2,048 others wait. Each turn after a review solved some more, and so called for another review.
That the same struck in the night is inferred, since its logs are gone.

**Fix.** A review has weighed those conflicts too, so its end drops those that still wait. An extractor then changes nothing until its next diff.

**Other ways.** Solving the whole backlog first takes as many turns as the repeats did, and a job's end has no time for that. The work towards 0.3.0 kept the backlog, and owed
no review until a new diff came. Any new diff then calls for one, and the best can still change after it has been vouched for.

**Cost.** What the dropped conflicts would have gained. Each of their diffs has still been weighed alone against its rivals.

**Test.** `one_review_is_enough_though_the_rivals_of_a_huge_diff_still_wait_to_be_solved`.

## A review's length was judged by its number of diffs

In one review of 100,000 routed gates, the first 4,096 diffs had 576,000 gates and took 138 ms, and the third 4,096 had 142,000 and took 42 ms.
The steward now counts the gates of the diffs that it reads, and estimates a review by those too. A turn ends at about 262,000 gates.
After a takeover the estimate rests on the diffs that the successor has read, so it can be low.

The client knows only the root's size, and an interruption can come at any time. So a review that is owed, and would take longer than an interrupted job waits, begins at once
and keeps up with the search. That costs a second extractor's memory and time on the steward's node. It gives the memory back if the node is short.

**Test.** `a_review_of_a_few_huge_diffs_takes_short_turns_and_is_ready_for_an_interruption`.

## The same on the line of `296f3b10`

**Found by** a night on 400 machines. Six routed circuits were stale though their groups kept a majority, and four were still so in a later `fetch`.

**Reproduced** with 0.2.0 in one run of three: 100,000 routed gates for four minutes, with two of four workers cut off for a minute, as some were in that night.
The group halted with 23,561 diffs. Its steward reviewed them from the root, and then began again three times in 4 s, with no new diff, until the client gave up.

**Cause.** A result was fresh only once no review was owed, and one was owed whenever the extractor's count of doubts had risen since the last.
That count rises with each conflict that is solved, and solving is rationed by gates. A lap of routing is one diff of thousands of gates, so a few of its rivals use up a turn's ration, and the others wait.
Each turn after a review solved some more, and so called for another review. The workers that had been cut off brought such rivals.

The trace shows the repeats, and the test below this cause for them. That the same struck in the night is inferred, since its stewards' logs are gone.
Up to 2,048 conflicts can wait, which would explain a later `fetch` that is still stale. That was not reproduced: after a restart, the one here was fresh.

A lone review can be slow too. In a run of 300,000 gates that ended fresh, one turn read 11,206 shelved diffs again, and took 15 times what is kept for it.

**A wrong guess** was that routing's laps go on adding diffs. For 4,000 gates:

| Tries | Routed: diffs for each hundred gates | Mixed |
|---|--:|--:|
| 4M | 10 | 20 |
| 24M | 18 | 24 |
| 120M, a night's share | 16 | 31 |

So the estimate is too low for a long search, but not more so for routed circuits.

**A second wrong guess** was that a routed circuit's diffs, each a lap of thousands of gates, make a review slow. With 0.2.0, 40,000 routed gates were searched for 150 s
on three threads. Their 14,374 diffs were reviewed in under 0.2 s.

**Fix.** Finality no longer waits for a review: the [owner](../owners.md) writes what it has checked at its cutoff. The repeats had outlived that change.
Now no review is owed again until a new diff has come.

**Cost.** What an unfinished review would have gained is lost, where a later `fetch` might have had it.

**Tests.** `one_review_is_enough_though_the_rivals_of_a_huge_diff_are_still_being_solved` and `a_job_whose_extractor_is_paused_at_its_end_is_final_all_the_same`.
