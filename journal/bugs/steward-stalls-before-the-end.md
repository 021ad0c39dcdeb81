# A job ends stale after a partition in its first pass

**Found by** the promise check: `minority-early` failed in 4 of 8 runs of `216c606` and `ba9bfac`, and in 2 of 6 of `4d24b59`, all beside other work.

**How it showed.** The partition had healed 25 s before, and the result was checked and had gained as it should. But it was marked stale.

**Cause.** Not established. In the one failed run whose logs were read, the steward that had taken over took no turn for 5.7 s, just when its last review was due.
Two stewards had each leased a first pass, so that review may have had very large rivals to weigh.

**What failed.** [Twice the time for a last review](last-review-had-no-slack.md) is not enough.

**Still open.** Only that scenario shows it, and not in every run, so it has no test that is expected to fail.

**Not reproduced later.** Three runs of `d82d189` and five of a later build all held, two or three at a time on three to five cores of a busy machine. In the one whose review was
traced, that weighed 13,000 diffs in about 0.2 s. `REGRAFT_LOG=regraft_steward=debug,regraft_steward::steward::review=trace` shows each of its turns.

**Runs of the two scripts for [endless reviews](review-never-ended.md).** On `08640908`, side by side on five busy cores, each held in 9 of 10 runs. Both stale results came within 15 s of each other, while some
hundred other nodes ran on one of those cores and the machine's load was 560. Their logs were not kept. The runs with Ctrl-C saved far fewer diffs than a quiet machine would, mostly under 4,000.

**Twenty batches** of three routed circuits, of 200,000, 100,000 and 50,000 gates, ran for 60 s each on five storing nodes and four search threads. Each lost a replica's node, a worker, and two replicas with a worker, for 5 to 9 s each.
Every other one got Ctrl-C. None ended stale, and each `fetch` gave the same costs. Two were run again, after a first try gave no report from `fetch` while the machine's disk was full.
In one, some node used 85% of a core from 3 to 5 s after the `fetch`. Its logs show no review then, and the cause is unknown. In the others none used over 5%.

**Eight runs of `minority-early`** with the fix for endless reviews all held. They had seeds 1 to 8, one at a time on four cores that other tests shared. So that may have been the cause, but nothing proves it.
