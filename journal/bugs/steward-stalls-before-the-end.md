# A job ends stale after a partition in its first pass

**Found by** the promise check: `minority-early` failed in 4 of 8 runs of `216c606` and `ba9bfac`, and in 2 of 6 of `4d24b59`, all beside other work.

**How it showed.** The partition had healed 25 s before, and the result was checked and had gained as it should. But it was marked stale.

**Reproduced** with `d82d189` in one run of 18, of 60 to 85 s each, on four busy cores.

| Seconds | In that run |
|--:|---|
| 0 | The steward's last line before its review |
| 1.7, 3.1 | Two long turns of the review end. It has now read all 11,948 diffs. |
| 3.3 | Another replica finds it `Slow`, and takes over. |
| 6.2, 6.9 | The successor's own review, from the root, gets as far. |
| 9.7 | It is heard again, as the job ends stale. |

**Cause.** The review cost the steward its office. A turn of it builds a graph of the whole input or weighs 4,096 diffs, and answers nobody meanwhile. A probe waits about a second.
A late steward is spared only if its node uses a fifth of a core, which beside other work it does not get. So the review was thrown away, and no time was kept for a second.
One more of the 18 runs had such a takeover, and was just in time.

**Not reproduced later.** Three runs of `d82d189` and five of a later build all held, two or three at a time on three to five cores of a busy machine. In the one whose review was
traced, that weighed 13,000 diffs in about 0.2 s. `REGRAFT_LOG=regraft_steward=debug,regraft_steward::steward::review=trace` shows each of its turns.

**Runs of the two scripts for [endless reviews](review-never-ended.md).** On `08640908`, side by side on five busy cores, each held in 9 of 10 runs. Both stale results came within 15 s of each other, while some
hundred other nodes ran on one of those cores and the machine's load was 560. Their logs were not kept. The runs with Ctrl-C saved far fewer diffs than a quiet machine would, mostly under 4,000.

**Twenty batches** of three routed circuits, of 200,000, 100,000 and 50,000 gates, ran for 60 s each on five storing nodes and four search threads. Each lost a replica's node, a worker, and two replicas with a worker, for 5 to 9 s each.
Every other one got Ctrl-C. None ended stale, and each `fetch` gave the same costs. Two were run again, after a first try gave no report from `fetch` while the machine's disk was full.
In one, some node used 85% of a core from 3 to 5 s after the `fetch`. Its logs show no review then, and the cause is unknown. In the others none used over 5%.

**Eight runs of `minority-early`** with the fix for endless reviews all held. They had seeds 1 to 8, one at a time on four cores that other tests shared. So that may have been the cause, but nothing proves it.

The partition can lengthen those turns, since both sides lease a first pass. With 82,000 gates of gain found twice, two turns each read 19,000 shelved diffs again.

**What failed.** [Twice the time for a last review](last-review-had-no-slack.md) is not enough. Eight earlier runs all held.
`REGRAFT_LOG=regraft_steward=debug,regraft_steward::steward::review=trace` shows each turn.

**Fix.** An [owner](../owners.md) does not wait for a review past its cutoff, so none can cost finality.

**Left.** A starved steward can still be replaced during a review. That costs only what the review would have gained.

**Test.** `a_job_whose_extractor_is_paused_at_its_end_is_final_all_the_same`.
