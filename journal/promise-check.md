# Checking the promises from outside

The store's own tests share the store's assumptions, and the simulation has no sockets, no real workers
and no deadline. So the check in `checks/` was written from the promises and the manual, without reading
a line of the Rust. How to run it is in `docs/promise-check.md`.

## Decisions

**Record first, judge later.** Assertions inside scenarios would have been shorter. But a race shows up
once, and a record can be judged again: a slip in the judge crashed it after a 99-second scenario, and
the mended judge read the same record. It also lets the judge be tested alone, and lets the recorder run
against machines that someone else is harming.

**The load has its own five-rule library.** The manual named `h 0; h 0 -> x 0; x 0` as a built-in rule,
and my first trial was refused: the library had been retrained since. With `--rules`, retraining cannot
break the check. Diffs come from a model of many three-qubit cells, so the judge knows each diff's true
parents without asking a replica, and can simulate a circuit of 3,760 qubits one cell at a time.

**A second opinion on promise 4.** `verify` is part of what is under test, so the judge has a
state-vector simulator of its own, for the load's circuit and an 8-qubit circuit in each job.

**Only orders that are certain.** Every event has a start and an end, and the judge compares two only if
one ended before the other began. A line from `store best --every` has no known start, so it gets that
of its process: it can convict a later read, but cannot itself be convicted by another client's.

**No time limits in the quick profile.** It waits for things to happen, with 60 s as the bound on a hang.
It took 60 s on 16 shared cores, and 67 s held to two cores of a machine at load 80.

**The 95% comparison runs its three clusters at once.** The machine's load swung between 18 and 81, and
search threads run at low priority, so runs one after another would have compared the neighbours. Side by
side, each thread gets a like share. The check prints the share of search time that each job got.

**Pauses are not partitions.** A paused node's kernel still takes packets, so a diff "held by three" may
be waiting in the other two's socket buffers. Only the namespace scenario makes three the only holders
before two of them are destroyed.

## Does it catch anything?

Forty doctored records test the judge. To test the recorder too, I once broke the fault model on
purpose and rolled back all five disks by two seconds. The check reported 268 lost diffs on each replica,
and fresh reads that had gone back from 10,693 to 10,787.

## What it found

I expected trouble in catching up, and found none. The five promises held in every run, scripted or
random. The violations were in the job's client, in the last two seconds of a job, where no scripted
scenario had put a fault. The random storm, added last because everything else had passed, found the
first two with its second seed.

1. **A result that should have been stale was not.** Its circuit lost its majority 1.8 s before the
   deadline, and `optimize` returned 9,654 as fresh. `store best` said stale at that moment, and a later
   `fetch` gave 9,652. The judge missed this, as it is not told who can talk in a storm; I saw it while
   reading the record for the second violation. `unreachable-late` now pins it, and failed two runs of two.
2. **The deadline was overrun**, 30.03 s of 30, with replicas unreachable at the end. The report itself
   said 29.98 s: only a clock outside the process sees its start and exit.
3. **The fix for both (274c020) then marked too much stale.** In `unreachable-late`, every circuit whose
   first replica was among the silent three came back stale, though three of its five could answer: five
   of five such circuits over two seeds, and none of the five others. The mark errs on the safe side, but
   the other circuits are meant to be unaffected.

One thing holds but disappoints. Two workers cut off for a minute made 86 million tries and found 1,155
diffs, 13.6 MB with their proofs, all sent within 3 s of the heal. The best cost fell no faster for it:
by 217 in the four seconds around the heal, against 257 in the four before. Presumably the other four
workers had been over the same tiles meanwhile. The work is weighed, and mostly loses. That was at 064c7b3, before
later changes to leases and the outbox.

## Checked again at d629cd3

One run of `full` with seed 1, on 15 cores of a shared machine at load 7 to 21, took 213 s. **Seven
scenarios held and `workers-cut-off` failed.** Then `unreachable-late` ran once with seed 2, and held.
No limit was changed, and nothing was run twice.

| Scenario | Verdict | Job's seconds, of those allowed | Figures |
|---|---|---|---|
| `crashes` | held | 58.36 of 60 | All 2,241 acknowledged diffs kept; longest gap in saving 0.18 s |
| `partitions` | held | 58.39 of 60 | All 2,692 kept; longest gap 0.17 s |
| `storm` | held | 29.65 of 30 | All 3,259 kept |
| `failover` | held | 33.61 of 35 | A new best 0.48 s after the kill and 1.77 s after the freeze; the new node published 2,062 diffs |
| `three-unreachable` | held | 29.39 of 30 | One circuit stale; the other five fresh, and improved |
| `unreachable-late` | held | 14.75 of 15 | One stale, five fresh |
| the same, seed 2 | held | 14.76 of 15 | Two lost their majority and were stale, four fresh |
| `two-dead` | held | 43.65 to 43.76 of 45 | 99.5% with two dead from the start, 99.4% with two killed |
| `workers-cut-off` | **2 violations** | 88.62 of 90 | Finding 4, below |

**Finding 3 is fixed**, as far as two runs show. All nine circuits that kept a majority came back fresh.
Two of them, one in each run, had their first replica among the silent three: the case that had failed
five times of five.

**Finding 4, open: the extractor does not count all of a cut-off worker's diffs.** The judge said "n6 had
found 8345 diffs, and 7915 were counted" and "n9 had found 9124 diffs, and 9050 were counted". Both kept
searching, with 81 and 49 million tries, and emptied their outboxes within 2.1 s of the heal. The diffs
seem not to be lost: the six workers found 55,793 in all, and the store's `proposed` is exactly 55,793,
each saved or a duplicate. But `workers` in `report.json` sums to 55,162, and gives n6 24 s of search
where the node itself counted 85 s. The four workers that were not cut off match exactly.

The likely cause, from reading the source after the run and not tested: `worker/outbox.rs` in the job
crate treats progress reports as hints. It drops them when 64 are waiting, and does not send one again
that got no answer. So promise 5 as worded in the guarantees held, but the check's demand that "the
extractor counts their diffs" did not, and the manual names only a restart as a way to lose these counts.

**Promised, but not judged here:** `--tries` giving the same bytes, `--coupling`, `--rewrites`, Ctrl-C,
the exit codes of `optimize` other than 0, and most counts in the report; power loss, full disks, clock
jumps and the store's size limits. Merge results are compared between replicas, not with their
definition. The manual also allows `stale` when there was no time to check a better result; the judge
does not, for a circuit with a majority while three replicas are unreachable.

## Checked again at 7610616

Since d629cd3, workers keep their reports and send them again, and crowds of 48 or more workers get a
window of credits. One run of `full` with seed 1, on 12 cores of a shared machine at a load of
about 20, took 214 s. **All eight scenarios held.** No limit was changed, and nothing was run twice.
7610616 was the head of main; the release binary was supplied as its build, and not rebuilt for the check.

| Scenario | Verdict | Job's seconds, of those allowed | Figures |
|---|---|---|---|
| `crashes` | held | 58.38 of 60 | All 2,216 acknowledged diffs kept; longest gap in saving 0.17 s |
| `partitions` | held | 58.37 of 60 | All 2,779 kept; longest gap 0.26 s |
| `storm` | held | 29.65 of 30 | All 3,255 kept |
| `failover` | held | 33.63 of 35 | A new best 0.53 s after the kill and 1.73 s after the freeze; the new node published 2,241 diffs |
| `three-unreachable` | held | 29.39 of 30 | One circuit stale; the other five fresh, and improved |
| `unreachable-late` | held | 14.76 of 15 | The circuit that lost its majority was stale |
| `two-dead` | held | 43.63 to 43.64 of 45 | 98.8% with two dead from the start, 97.7% with two killed |
| `workers-cut-off` | held | 87.66 of 90 | 60 and 47 million tries while cut off; outboxes empty within 2.6 s of the heal |

**Finding 4 is fixed, as far as one run shows.** For all six workers, the diffs in `report.json` equal
the node's own count: 7,740 and 9,594 for the two cut off, which found 628 and 445 of them during the cut.
The report gives n6 81.9 s of search, as does the node.

**The window of credits is not tested here:** no scenario has 48 worker nodes.

## A lost violation, and four found in its place

A violation was seen just after the crowd, opener, sleep and disk scenarios were added, and its record was lost
before anyone had read it. **It was not found again.** On bbd5f71 the crowds and `opener-lost` held with three seeds,
the three sleeps with four, `client-disk-full` with three, and every older scenario with two. My guess was that
fccb614 had fixed it, since that commit mends the count of tries and the full output disk. But its parent held too,
in one run each of `crowd-cut-off` and `client-disk-full`. The thinnest margin in any run was the deadline, 0.18 s of
15, so an overrun on a busy machine is the best remaining guess. A failover took 2.3 s at most, of 5.

More seeds found nothing: 111 runs in all, on a shared machine at loads of 17 to 114, and all seven that failed
were of new scenarios. Those came from listing the promises against the judge's rules. The gaps were the keys,
workers that leave, twin batches, a replica's full disk, sleep within a job, and above all `fetch`, which had only
ever been run with a majority in reach and after the client had sent everything.

| Scenario | What broke | Failed | Since |
|---|---|---|---|
| `strangers` | With a wrong key, `store best` printed the bare input as stale and exited with 0. Nothing leaked. | 2 of 2 on bbd5f71 | 3a47bdb fixed it; 2 of 2 held |
| `three-dead` | With the catalogue's majority gone, `fetch` gave nothing, though two replicas held it all. | 2 of 2 on bbd5f71 | 3a47bdb fixed it; 2 of 2 held |
| `orphan-early` | After an early kill of the client, `fetch` left out an unsent input: once silently with exit code 0, once without its name. | 2 of 2 on bbd5f71 | 3a47bdb fixed it; 5 of 5 held |
| `orphan-midway` | An input that arrived just before the kill was never searched, and came back bare and fresh. | 1 of 1 on 071d757 | 850c5ff counts an input as sent only once it is announced |

`orphan-midway` aims at a window of milliseconds, and on a loaded machine only one of its 54 inputs arrived at all.
A pass in which every job "removed 0" shows nothing.

`opener-lost` now uses Trotter steps, since only a circuit that repeats has an opener. Its limits are the same, and
three seeds gave 99.0% to 100.7%.

## Checked again at c89e2ff

Since the last check, `fetch` counts an input as sent only once it is announced, a new extractor reads its replica in
short turns, and a worker may rest while its steward says that the store is behind. One run of `full` with seed 21
took 736 s on 32 cores, and **all 29 scenarios held**. So did the three crowds and `workers-cut-off` with seed 22.
No limit was changed, and nothing was run twice.

| Measure | Limit | Seen |
|---|---|---|
| A new best after the extractor is lost | 5 s | 0.98 to 2.31 s, in eight failovers |
| Share removed with two nodes dead, or the opener lost | 95% | 99.3% to 100.8% |
| Longest time without a try, in a crowd | 10 s | 5.7 s |
| Time left at the deadline, the thinnest margin | 0 s | 0.15 s of 30, in `storm` |

`orphan-midway` hit its mark this time: six of its seven jobs gained.

**The check does not cover the rest.** `workers-cut-off` parts its workers from every steward, and a crowd's faults
end after 15 s, probably before a tile has had its ration. The case between is a worker that still reaches a steward
which cannot save. I tried it three times outside the suite, parting the extractor and one replica from the other
three for a minute: with all of 16 workers on their side, with half of 16, and with all of 112. All three held, and no
node went more than 3.2 s without a try. That shows little. No reading tells whether a steward says that it is behind,
and the judge counts tries by node, so one busy thread hides thirteen that rest. 845d8a3 has since changed just this
case, so that workers do not rest when their steward gets no diffs; these runs were all before it.

On 845d8a3, one run of `full` with seed 31 held in all 29 scenarios. A new best came within 2.19 s, the lowest share was
99.1%, and the thinnest margin at a deadline was 0.18 s of 15. It shows no regression, but not that the change works.

## The first pass on large tiles, at 2dff277

A circuit's first pass is now done by a few workers while the others wait, so the new scenarios put their faults there. Unlike the
older ones, they were written after reading the scheduler's source.

**How to tell that a result has had its first pass.** The 95% comparison is too blunt: a routed circuit loses 88% of its cx either way.
A full Fourier transform has a known count, but its first pass took 15 s for 225,000 gates, and it repeats, so it takes the opener's path.
The yardstick is the same routed circuit on one core with `--tries`, ten for each gate, which does not depend on the machine's speed. It shows that
the pass was made up. It does not show that the tiles were large: by the deadline the walks have made up for a few seams.

One run each with seed 41, on a shared machine:

| Scenario | Verdict | Figures |
|---|---|---|
| `holder-killed` | held | 20,941 and 47,202 cx left, against yardsticks of 22,493 and 52,233 |
| `holder-cut-off` | held | 20,563 and 45,436 |
| `extractor-paused` | held | 20,606 and 47,813 |
| `minority-behind` | held | No worker went more than 2.3 s without a try |
| `old-files` | held | Ten proofs of b76ad79 verified, and ten made from its rewrites files |
| `minority-early` | **2 violations** | Two of three workers made no try in the partition's 30 s |

**Promise 5 fails during a first pass.** One worker holds the whole circuit, and its 38 MB of diffs cannot be saved. The other two reach
the steward throughout, but get their first tile only at the heal, 35.6 s into the job. The result was valid, fresh and on time.
[The design](first-pass-tiles.md#the-price) names this price, and the guarantees do not. b76ad79 held, with 2.3 s at most. It gives every worker
a tile at once, so none leads: its partition came when one had used 0.6 s, and some diffs were saved by then.

**`minority-behind` is weaker than meant.** It also held on the parent of 845d8a3, which lacks the rule that no worker rests while its steward
gets no diffs. So it shows that a steward in the minority keeps its workers busy, and not that this rule works.

## Two more failures at 66d35bd, and a wrong guess

Every run here has seed 41, and no scenario, limit or workload was changed between them.

72355c4 answered `minority-early` with a [standby tile](first-pass-tiles.md#the-price) for a worker that finds no room. On 66d35bd that scenario
held, but in one run of `full` **36 scenarios held and two failed**.

**`opener-lost` found a bug, and I blamed the scenario.** It waits until one worker has used far more time than the others, and none ever did. I guessed
that the trigger was outdated. It was right: workers took a standby for a lease, searched it at once, and published it beside the opening that it
overlaps. ce1bdb6 fixed that. Loosening the trigger would have hidden it, since no other scenario noticed. It also spoilt that run's pass of
`minority-early`, whose fault came at 5.2 s, when the best was no longer the bare input.

**`client-stopped` hit a race that b76ad79 has too.** A `SIGKILL` fell between the renames of a proof and of its circuit. The earlier proof was
lost, and the new one lay beside the earlier circuit, which `verify` refused.

On ce1bdb6, one run of `full` on 16 cores **held in all 38**. The opener led with 0.60 s against 0.05 s, and the jobs that lost it removed 99.4% and
100.2%. `minority-early` had its fault at 3.8 s, on the bare input, and no worker went more than 5.7 s without a try. The slowest failover took 3.21 s of 5,
and the thinnest margin at a deadline was 0.18 s of 15. `client-stopped` held too, **with the race still there**: the kill came after both renames.

### The gap between two names

Two files cannot get their names in one step. 1c25390 exchanges each with its earlier file, and removes those afterwards, so that no blocks are
freed or flushed in between. I timed it with `strace` on ext4, five runs each on a busy machine, with a circuit of 4 MB and a proof of 0.4 MB:

| Build | The first call | From its start to that of the second | After a kill in between |
|---|---|---|---|
| ce1bdb6, two renames | 310 to 393 µs | 503 to 612 µs | The earlier proof is gone |
| 1c25390, two exchanges | 46 to 90 µs | 184 to 270 µs | All four files exist |

The second column of times includes the tracer's own stops, so the true gaps are shorter. A pass of `client-stopped` says little about a gap that small, so I
had `strace` deliver the `SIGKILL` on entry to the second exchange. `verify` refused the mixed pair. One `.part` file was the earlier proof, byte for byte,
and the other the new circuit, and both pairs verified once put together.

So nothing is lost, but the judge's rule, that each circuit in `--out` verifies, can still be broken. I left the rule as it is. From reading the code,
and not tested: a file system that cannot exchange falls back to the two renames, with the old loss; and if the circuit cannot be given its name after the proof
was exchanged, the earlier proof is removed all the same.

## Checked again at 1c25390

One run of `full` with seed 41, on 16 cores of a shared machine, **held in all 38 scenarios**. The binary was supplied as that commit's release build,
and not rebuilt for the check. The thinnest margin at a deadline was 0.18 s of 15, the slowest failover 2.51 s of 5, and the lowest share 99.5%.
In `minority-early` a worker went 6.8 s without a try, of the 10 s allowed; a standby's wait is 4 s. The aimed kill of `client-stopped` came after both
exchanges, and left one `.part` file.

## Faults that the first 38 scenarios missed

All 38 held on a release that lost data in five ways. They harmed nodes, and seldom the client's machine; gave every node a host of its own; and never
damaged more than two disks. I wrote 26 more from the list of known faults and the manual, and **ran each on b029919 first. All 26 fail there.**

| Question | Chosen | Against the others |
|---|---|---|
| How to kill "at any instant" | `strace` holds the client for 0.1 s after each rename, link, unlink and sync, and the recorder kills it at the first, then the second, and so on | Polling every millisecond passed with the gap open. `strace`'s own `when=N` counts for each thread, so one thread's steps can hide another's. |
| How to lose power without a machine | `--out` is on ext4 in a file, and that file is copied while mounted | A kill loses no page. ext4 flushes at a rename by itself, which would hide a missing sync, so that is turned off. |
| How to tell "not searched" from "nothing to gain" | Circuits whose one `cx` pair any search cancels | The report's own word is what is under test. |
| How to see a scrub | Damage the same history on three running nodes, wait, and wipe the other two | A counter shows that it ran, and not that it repaired. |

**My first poison did not poison.** With workers on nodes of their own, b029919 only gained nothing: the replicas could not decode the record, and refused it.
Nodes stay `recovering` only when the worker shares a process with a replica, so the scenario now has five nodes that do both.

**One scenario was adapted to the manual.** I demanded that a user's circuit beside one of our proofs stay untouched. It cannot be told from a damaged result, and
the manual says that it gets a new name. The judge now accepts that in this one case, if the bytes and mode survive and the user is told the name.

**What the new scenarios found in the fixes,** both in `client-limits`:

- With 24 open files, 42 of 100 results were not written, where b029919 wrote all. Syncing kept too many files open at once. 359915e bounds that.
- On a83997b, with 4 GiB of address space, three runs of five aborted on a failed allocation, and with 8 GiB one of five hung. 114 threads had reserved all of the
  space and used 275 MB of it. With `MALLOC_ARENA_MAX=8` the run exits with 0, so the cause is glibc's reserve for each thread. One earlier run had
  held, so one pass of this scenario proves little.

On a83997b the other 63 scenarios held in one run, at loads of up to 150 on 32 cores. 0a6a659 caps glibc's arenas. There `client-limits` held, and eight more runs
at 4 and 8 GiB searched every circuit. `quick` and ten more of the new scenarios held there too.

## Regions, moved groups, four of five and routing

Fourteen more scenarios, from the manual alone. Trial runs were on 1e5c80f, at loads of 60 to 190 on 32 cores.

**How to hit the moment between two rounds.** `status` takes a second, and a new round shows in `store best` only once it has gained. So the recorder
polls the nodes' `groups` folders every 2 ms, and strikes when one appears. That was at 15.6 s of 45 in all four scenarios.

**Two old scenarios had gone slack or wrong without anyone touching them.**

- The first pass's yardstick is a routed circuit, which now stays on its pairs by default. Ten tries a gate left 170,170 of 192,414 `cx`, where b029919
  leaves 26,120, so almost any result passed. With `--coupling all` on both sides the yardstick is 28,004, and the jobs left 21,428 to 23,691.
- The crowds' circuit is now cut by default, so its own group never has a best, and `crowd-killed` waited in vain. The three crowds now give `--regions 1`,
  with the same limits, and two new ones take the default.

**Two changes to the judge.** It priced the bare input as infinite, so a result with no gain, followed by a read of the bare input, counted as a best that got
worse. It now takes the input's cost from `verify`. And a listing that is marked stale may lack saved diffs, as the guarantees now say; a final one may not be
so marked, and with the fifth away every answer must be.

**What the trials found.**

| Seen | Verdict |
|---|---|
| `routed-libraries`: a search thread panicked in `network/ahead.rs`, "the first row waits for none". All results verified. | A bug. One run of two, and not in three runs without a cluster. |
| `four-of-five`: a job of 10 s beside one of 60 s got no tile, in three runs of three, and exited with 0. | My guess was the stale catalogue. A trace showed a worker staying with a tile of 2,245 gates for 18 s, which the manual allows. The new job now runs after the other. **A stay does not yield to a new job.** |
| `regions-flood`: after two nodes died in the second round, three workers made 10 million tries in 27 s and published nothing. | One run of three; the others took 0.4 and 16.7 s. Probably stays on starved workers, but that run had no trace. The scenario is unchanged. |
| `libraries-lost`: 13 of 101 circuits were never searched. | I blamed the load, since each worker had had 3 s of processor time in 20. That was only part of it; see below. |
| `routed-libraries`: a small circuit gained nothing under five rules. | My demand was wrong. It now binds the completed library. |
| Under `rz-sx-x-cz`, the report's `before.gates` was 1,546 and `verify`'s 1,552. | The two-qubit counts and the results' counts agree. |

### Fault tests that their authors changed

| Change | As strict? |
|---|---|
| b8b8e53: `pause` waits until the node stands still | Yes. The window now begins when the fault does. |
| 4aee57a: the scrub's test waits for the warning, not for the log to grow | Yes. The warning comes from the reopened replica, so the full listing after it can only have been copied. `scrubbed` tests the disk. |
| f064b16: the flipped bit is aimed at `log` | Yes for the log. The library has left the log, and a new test flips one fixed bit of it, where before random ones could fall there. |
| f064b16: the idle groups' test moves `libraries` too | Yes. No assertion changed. |
| 2881041: half of the simulation's ambushes roll back instead of wiping | Wider, but the double wipe gets half as many trials. The seeds, their floors and the planted bugs are the same, and one is added. |
| 2881041: the simulation excuses a stale listing, and counts a stale replica's lost disk as still lost | Weaker exactly as the guarantees are. Convergence demands that none is stale. |
| c3b643a: the walks' test draws only kinds of gate that begin some move | Yes for today's libraries: five instead of two, with the same limit. But a library that lost all moves of a kind would now drop that kind unnoticed. |
| fa097ef: two limits on a completed library's size go from 25 to 40 | Looser by exactly the 15 rules that joined the basis. Not a fault test. |
| fa097ef: an import's test asks that no `gate cx` line is written, not that `cx` has no kind | Yes for what a user sees, since rules may now name a defined gate. |

### The whole check at 215526a

One run with seed 1 took 15 minutes, in four queues on 32 cores at loads of about 70 to 100. The binary was supplied as that commit's release build.
**77 scenarios held and `libraries-lost` failed.** No limit was changed. The panic did not come again; e700201 is meant to mend it. The thinnest
margins were 0.16 s at a deadline, and 9.9 s of 10 without a try, in `minority-early`.

**Open: workers that store nothing miss untouched circuits.** 15 of 101 circuits of 1,000 gates got no search in 20 s, though the two workers had
24.7 s of processor time and gave others up to 0.72 s. To tell load from a regression, I ran both builds side by side:

| Workers | Processor seconds | Circuits with no gain: b029919 | 215526a | `cx` left: b029919 | 215526a |
|---|---|---:|---:|---:|---:|
| Two with `store=no`, seed 1 | 15.9 and 16.5 | 4 | 13 | 20,752 | 22,643 |
| The same, seed 2 | 15.2 and 15.8 | 2 | 16 | 21,274 | 24,093 |
| Five that also store | 24.9 and 28.3 | 0 | 0 | 19,687 | 19,844 |
| Two threads, no cluster | 20.9 and 20.2 | 0 | 0 | 19,720 | 19,820 |

So the release has the weakness too, and it has grown. My guess, not tested: such a worker knows only the few circuits that it samples.

## Wardens, moves without a client, slow links and long files

Fourteen more scenarios. Three start from what `7cfa0ad` has stored, since `b029919` has no regions. Unlike the last 26, they were not run on
a release that lacks the feature, so their power to fail is shown only by the judge's own tests on doctored records.

**A first run on 12be0bc, at loads of about 200 on 32 cores: 64 of 78 held.** All 14 failures were of a time limit or of gain. Search threads run at a low
priority, and in `libraries-lost` each had 0.3 s of processor time in 20. Such a run says little of timing.

**It found one regression, by its yardstick and not by a verdict.** Ten tries a gate left 44,524 `cx` of the routed circuit, where 7cfa0ad leaves 28,898.
Under `--tries` no stage had a budget, and `mirrors` took all that was left. 16f5bff mends it: 27,312. The yardstick comes from the build under test,
so a regression loosens six scenarios without failing any. Compare it with the last run's.

### The whole check at d1edab2

One run with seed 1 took 15 minutes. The binary was supplied as that commit's release build. The crowds had 7 cores, and three other queues 15.
**89 of 92 held**, `libraries-lost` among them. No limit was changed.

**`crowd-paused` and `crowd-cut-off` took 5.71 and 7.05 s to fail over.** The second had failed on 12be0bc too, with 6.09 s. To tell load from a regression
I timed only that step, alternately, on 15 cores:

| The extractor is | 7cfa0ad | d1edab2 |
|---|---|---|
| Frozen | 2.24, 2.25, 2.73 s | 3.93, 2.43, 2.02 s |
| Cut off | 8.98, 2.44, 7.29 s | 4.28, 4.31, 2.30 s |

That shows no regression, and it does not undo the failures. **A crowd on one uncut circuit does not reliably fail over within 5 s,** in either release. I did not find
where the time goes. In both failures the fault came before the first selection.

**I made two mistakes in the new scenarios.**

- `recent-rounds` ends with an export, which was not marked as being in its library's gates. So the judge compared its one-qubit gates with the store's.
- In `moved-unseen` the circuit landed on the catalogue's very five nodes of twelve, so freezing three stopped the catalogue, and nothing may move then. All five scenarios
  of moves now start another job in that case. One further run held. By chance that placement comes once in 792, and I saw it in 20. Those 20 shared
  2.55 nodes with the catalogue on average, where chance gives 2.08. That is too few to tell whether placement favours the catalogue's nodes.

### A second reading of changed tests

| Change | As strict? |
|---|---|
| 07b31e4: three timed tests run again with 4 and 16 times as long, if they fell short while starved | Yes on a machine with cores to spare, and no assertion changed. On a starved one it is looser: an attempt that fell short is dropped without being verified, so a rare fault can hide there. |
| 1ee2bf3: a completed library has no more rules than the basis, for under 40 lines | Looser by about the 7 rules that joined the basis, and it now grows with that unnoticed. The same stages must come on. |
| 9b1b31e: the basis has under 60 rules, for under 40 | Looser than its 40 need. Every derivation is still checked. |
| c8c32f9: up to 10 of a huge batch's 700 fresh results may be beaten later, for none | **No.** The test was new, and the guarantees promise a fresh read, not a last one. `huge-batch` still allows none, and held. |
| 9ff07f0: the time kept back is 1 s more in three bounds | Yes. They move by exactly the documented slack. |
| 9790892: the schedule of opening laps has one more | Yes, still exact. |
| 0538feb: a table of rotations leaves at most 150 about Z and 400 about Y, for 200 each | Stricter for one, and twice as loose for the other. The test was new. |
| e961fb3: the scout's test has 3 rounds for 12 | The same gain is asked of a smaller circuit. |
| 75aeb09: the blackout's model is reduced | Yes, as far as I can test. With the reductions off it holds too, in 248,514 states for 169,163. With them on it finds all four planted bugs that I tried. Most of the fall from 4.8 million is thus not their doing. `--straggler` rests on an argument by hand. |
| `the_next_night_starts_from_the_last` | Unchanged since 7cfa0ad. |
| The shared fixture of the provers' tests; `choose` takes a lot for a generator | Yes. No expected value changed. |
| The three crowds give `--regions 1` | Yes: the same load on one group as before. Two of the three also run with the default. |
| First passes give `--coupling all` | Yes: it restores the yardstick. Faults in a first pass with the default coupling are left to `routed-libraries`. |
| A stale listing may lack saved diffs | A little looser than the guarantees, since the judge excuses one in any scenario. In the run on 12be0bc only `four-of-five` had any. |

## The same check on `433200c`

The same queues, with 15 cores for the crowds and 17 for the rest: 90 of 92 held. `crowd-paused` and `crowd-cut-off` failed over in 3.14 and 2.53 s, but `crowd-regions-cut-off`
took 5.66 s. So a crowd misses the 5 s now and then, in one scenario or another. In `orphan-midway` the recorder crashed on a half-written line; after that was mended, it held.

The run before it, as the manual gave it:

One run of `full` on `d1edab2`, with `b029919` as `--old` and `7cfa0ad` as `--recent`, in four queues on 22 cores: **89 of 92 scenarios held**.
No result was wrong, and nothing saved was lost.

| Failed | Why |
|---|---|
| `crowd-paused`, `crowd-cut-off` | A new best came 5.71 s and 7.05 s after the extractor was lost, and 5 s are allowed. Their 112 search threads and 13 nodes shared 7 cores. |
| `moved-unseen` | A mistake in the scenario, which froze most of the catalogue too. It avoids that now, and held in one further run. |

| Measure | Limit | Worst seen |
|---|---|---|
| Time left at a job's deadline | 0 s | 0.26 s |
| A new best after the extractor is lost | 5 s | **7.05 s**; 2.60 s outside those two crowds |
| Time without a try, in a crowd or a minority | 10 s | 6.0 s |
| Share removed with two nodes dead, or the opener lost | 95% | 98.9% |

## Runs during the fixes of 0.2.0

| Build | Held | Failed |
|---|---|---|
| `18201d3` | 100 of 101 | `unreachable-late`, on a rule that [was wrong](bugs/closed-before-extraction.md). |
| `551efad` | Stopped after about a third | `extractor-paused` and `minority-early` ended stale. They held once [time was kept for a review](bugs/no-time-for-a-review.md). |
| `6b145df` | 101 of 101 | |

## The false answers that it had missed

Testers found ten kinds of false answer in `a729cc34`, on which the check had held. The judge had a rule for nearly each, but no scenario led there. `answer_scenarios.py` now has nine, and the judge one more rule.
On `a729cc34` eight failed in their first run. `routed-hot-spot` failed in one run of three, like the script that it follows.

## After control and owners

Most scenarios ran unchanged. Those that named the catalogue, coordinators or closures now harm voters and owners, and five rules changed.

| Was | Is | Why |
|---|---|---|
| A fresh result with three replicas away needs a closure in their logs | A circuit that still ran without control or its files is not final, and every final result has the same bytes | The owner has its own checked copy, so the searched group's majority no longer matters. |
| No read ever beats a fresh result | No result and no count of `jobs` does. After a fault, a `store best` from the last 3 s or later may. | A stalled steward may now cost gain, where it used to cost finality. |
| A client that is cut off writes its last best | It exits with 1 and names the `fetch` | It holds no circuit. |
| Four of five serve a new job after a blackout | They do after `cluster recover`; seven of eight do by themselves | Five voters cannot tell an old disk without the fifth. |
| A job goes on gaining after an upgrade | It keeps its diffs and its best | Imported jobs are not searched. |

The last three promise less than before. The first run found no wrong answer and no second final result. It found these, of which all but the last had held in 0.2.0:

| Scenario | Found |
|---|---|
| `libraries-lost` | Nodes that had lost their libraries were called ready, since a start no longer opened finished jobs. One more lost disk then stranded 101 groups. |
| `at-the-deadline`, `three-dead`, `storm` | `optimize` wrote bare inputs, up to 2 s late, when control or an owner was silent at the end. |
| `four-of-five` | Four replicas saved nothing if the cluster had a node that only searches. |
| `slow-links` | Groups and owners went to slow nodes, and two of seven circuits were never searched. |
| `group-moved` | `status` advised deleting a job whose replicas were only away. |
| `control-behind` | `store export` of a cut circuit needed control. |
| `owners-cut-off` | `fetch` waited 100 s for a deposed owner that answered pings. |

A wrong guess: `minority-early`, `group-moved` and `control-away` first seemed to show workers that had stopped. Their search threads, which run at low priority, had got 3% of a core.
Rules about gain say nothing on a machine that is that busy. All three held on a quieter one, with a later build.

## The run on `cc242ee9`

`quick` holds on `cc242ee9`. No one build has had a whole run of `full`. 107 of its 124 scenarios were run on that commit or shortly before, on five cores of an overloaded machine,
and **96 held** in their last run. No result was wrong, and no circuit had two final ones.

| Fails | How |
|---|---|
| `at-the-deadline` | An owner that was frozen across the deadline finished two gates worse than the stale result that `optimize` had written. With the owner or most voters frozen, `optimize` was 1.6 s late. Without the voters it wrote the input. |
| `four-of-five` | `optimize` wrote the inputs, 1.3 s late, though `fetch` got a best. |
| `slow-links` | Groups are placed on slow nodes, and two of seven circuits gained nothing. |
| `files-unreachable` | One circuit's steward chose a better best just after its owner's last look, 4 s before the job ended. |
| `unreachable-in-search` | A frozen owner finished at 211 two-qubit gates after `optimize` had written a stale 146, 1.8 s late. |
| `holder-killed`, `extractor-killed` | On 500,000 gates they left 17% and 21% more than the yardstick. |
| `workers-cut-off` | One worker made no try for 11 s. |
| `huge-batch`, `asleep-wiped`, `asleep-damaged` | The first two ended 0.8 s and 1.5 s late. In the third, circuits went unsearched before any fault. |

The last three rows may be due to the load. `0b55bb93` is meant to mend the frozen owner, and `8db2c66a` the inputs of `four-of-five`. Neither has been checked here.
The crowds, the comparisons of gain and most faults of the first pass were not run.

On eight one-core virtual machines (`7610616`) every rule held through real power loss on two machines, one of which
came back with an empty disk, a partition of three against five, and then power loss on six at once: 8,089 acknowledged
diffs, none lost.

## Pieces, manifests and founding

Ten scenarios are new. 83 of the 134 were run with seed 1, at loads of 40 to 490 on 32 cores. The builds were release builds of `318af7cf` and `9c3951bf`, and development builds of about `63f8086d`, of `7e773d36`,
of `93bb1d31` with the fixes below, and of `86461eb9`. **Ten of 102 runs failed,** and all are listed. No circuit differed from its input, and nothing saved was lost.

Of the earlier failures, `four-of-five`, `slow-links`, `files-unreachable`, `unreachable-in-search`, `holder-killed`, `extractor-killed` and `workers-cut-off` held. So did the four upgrades from `d82d189`,
the other faults of the first pass, both comparisons of gain, and four of the five crowds. The scenarios of sleep were not run.

| Failed | Build | How | Since |
|---|---|---|---|
| `fetch-deleted`, two runs of two | `93bb1d31`, `86461eb9` | Of eight jobs of 5 s, each deleted in turn, the last one and then the last three were never opened to workers. `optimize` said so, and exited with 1. The load was only 70. | **Open.** The cause is unknown. |
| `crowd-regions-cut-off` | `9c3951bf` | After the heal, round 2 began above the best of round 1. For 2 s, fresh reads by new clients gave up to 416,733 after a watcher's 412,763. | **Open.** It breaks promise 4 for `store best`. The final result had 282,189. |
| `old-hosts` | `318af7cf` | A listing was stale just after `status` showed all nodes ready, though with one group short. | Open. It errs on the safe side. |
| `huge-batch` | `318af7cf`, `9c3951bf` | 5.9 s late on five shared cores, and 4.7 s on three. The cluster finished about 75 of its 702 circuits a second, and began too late for that. | Open. On seven cores it held, with 3 s to spare. |
| `at-the-deadline` | `93bb1d31` | At a load of 400, no node began on a job of 10 s, before any fault. | It held in a run before and one after. |
| `routed-libraries` | `93bb1d31` | 0.29 s late, at a load of 490 | It had held on the same build. |
| `pieces-ended` | `63f8086d` | `jobs` showed a circuit in pieces as `waiting` throughout. A first `pieces-killed` therefore met no fault before its end. | `d24c25ee`. All seven scenarios of pieces were run again after it. |
| `pieces-killed` | `93bb1d31` | [`status` claimed a loss](bugs/unused-group-called-lost.md). | `86461eb9`; one run held. |

**Random batches.** Circuits of up to nine qubits had measurements, resets and conditions, and a manifest with random libraries, maps, layouts and depths. Each batch ran twice, the second time with `--from`:
whole, in regions or in pieces, and locally or on a cluster. About 1,470 results equalled their inputs by state vectors, with Qiskit's reader and matrices, and kept to their maps and bounds.
Eight Clifford circuits of 33 to 129 qubits kept their tableaus. This and trials by hand found:

| Found | Since |
|---|---|
| A local circuit in pieces ignored its manifest, with exit code 0. | `1a901449` |
| A killed run named a finished circuit in pieces as failed, and left its pieces for good. | `d24c25ee`, not checked again |
| With no gain, a circuit in pieces was larger than its baseline. The client refused such a final result, or called it unchanged. | `aae7a285`. The baseline is now spelt in pieces too, so it can be larger than the whole circuit's: 1,235 gates for 1,204. |
| [A job waited for another's placing, and a stop failed unplaced circuits.](bugs/waiting-to-be-placed.md) | `bbbac297` |
| A run in pieces sets aside a cheaper earlier result with a free layout, even with `--layout free`. | Open. It says so, and keeps a copy. |

### A reading of replaced tests

These were read, and not run against planted bugs.

| Change | As strict? |
|---|---|
| `df6a5dbd`: two planted bugs must now be caught on the disks | Yes, and sooner. But no planted bug must now be caught by a *reader's* check of promise 1, since the disks' messages begin alike. |
| `df6a5dbd`: three have other scenarios | The same bugs and messages. No test runs those scenarios without the bug, so a false alarm would pass. |
| `318af7cf`: fetches, advice and two rules of the judge | Stricter. Neither rule convicted a real record. |
| `3c7bf8df`: folders that ran apart | Wider, and it demands untouched folders. The old case, on three nodes, behaves as before and has no test now. |
| `3c7bf8df`: founding | More kinds of fault, but **the original one has 2 seeds for 40.** |
| The blackout's clock; results that have gone back; the register measured into an output | Stricter |
| `f783b3f1`, `8ab54ee8`: `rx` and `cz`; `ryy` for `rzz`; one `rzz` for two `cx` | Yes |
| `f783b3f1`: native gates never become more | Yes for the counts. The order is free only where the gates were searched. |
| `5dd1e645`: a free layout is carried | Stricter: it demands the whole gain with one try. |
| The stay of a worker; the prover's losing parts; a last instalment; angles written anew | Yes, though the prover's expected count now comes partly from the code under test. |

## The scenarios that had not run, and every feature at once

The four `crossed` scenarios are new. Before them, `--from`, layouts, pieces and imported libraries had met zones and repair only in separate jobs, no zone had come back, and only `verify` had judged a placed result.

All runs shared five cores, mostly two or three scenarios at a time, on a machine at loads of 20 to 490. A probe logged those cores' use and the time of a sync each second, so that a failure can be told from overload without a second run.
On `35a4a57b`, 79 scenarios had 89 runs, 37 of them with a development build: the 51 that had not run, the new ones, and 24 others. `198a5477`, which shows only an owner's reported best, had 37 runs with a development build.
Together that is 103 of the 138. **Eight runs of 126 failed. No circuit differed from its input, nothing saved was lost, and no circuit had two final results.**

| Failed | Build | How | Whose fault |
|---|---|---|---|
| `whole-first-round` | `35a4a57b` | For 2 s after a cut, fresh reads gave up to 386,897 after 378,861. | The system's. It and `crowd-regions-cut-off` held after `3f41a352`, once each. |
| `orphan-region-moved` | `35a4a57b` | A stale read cost 11,527, and its regions 17,582. | The system's. It held after the same commit. |
| `control-away`, two of two | Both | A worker made no try for 11 and 14 s. | **The system's, and open.** See below. |
| `crossed-storm`, one of four | `198a5477` | A placed circuit had last night's layout and a better result, but `carried` was 21 of 268. Its owner had been stalled for 17 s as it began. | **The system's, and open.** Probably a successor does not know that the stored layout was carried. |
| `regions-flood` | `35a4a57b` | A failover took 5.14 s. | Overload. The victim also led control. The new steward's first best came after 2.2 s, but the check wants one after a fresh read, and the workers had about half a core each. |
| `drains-and-joins` | `35a4a57b` | The job was final 1 s late. | Overload: a sync took 210 ms, where 1 to 5 were usual. |
| `recent-upgrade` | `35a4a57b` | The earlier release's `optimize` was 1 s late. | The same minute's overload |

**I first blamed the load for `control-away`.** But the idle node's processor time stood still, and a starved thread's would have crept on. A trace shows the cause. The worker's job ended while the only other circuit
was still held whole for its first pass. Only a worker that starts with no tile asks for a standby, so this one was told to wait until the pass was over. Load only makes the pass last that long.

The judge is stricter now: no fresh read may beat a final result, even after a fault in a job's last seconds. All runs on `198a5477` were judged so.

### A reading of replaced tests

| Change | As strict? |
|---|---|
| `8e5bcfa5`: without control, equal bytes only if the region keeps its majority | Only by the luck of placement. The test now picks its victims so that it always demands them. |
| `8b107a1f`, `40f60d01`: moved seats without control | For what is promised now. **The first form, in which all five holders restart, fails today,** in two runs of two: they wait for control's word, as the guarantees say. |
| `055d24bf`: a route is refined once and never again | Yes. The later laps are gone. |
| `df2e3ad5`: a carried circuit is scouted sooner | Stricter, since a cold one must now not be. Pauli circuits are no longer covered. |
| `815bed0c`: four of five need `cluster recover` | Stricter |
| `f48e1cb4`: the fuzz target `carry` | No: no proof of regions was carried to other qubits any more. A new seed restores that. |
| `3f41a352`: a gain that is spelt dearer | The assertions are the same. That the steward has chosen it is now inferred from a fresh read, and no longer seen. |
| `9a106f38`: the simulation's last job has pairs that cancel, and faster cores | **Looser.** It shows that a healed cluster saves and returns a gain, but no longer one that takes a search. The old check [asked too much](cluster-simulation.md#the-last-jobs-gain) of a simulated core. |
| `9a106f38`: a dozen seeds, and more until they have had their events | Yes. Every seed must hold, and the counts are the same. |
| `0a595aff`: a longer pause; four stray logs. The replay test; the matcher's image; a stand-in for `scancel` | Yes |
| A file with no include reads like one with it, but only if it has a `cx` | Yes, now that one with none must still have the same gates |

## After the last fixes

`checks first` ran on a release build of `c6257dd2`. Of 39 scenarios 38 held, `control-away`, `crossed-storm` and `huge-batch` among them.

In `recent-rounds`, one stale `store best` of an imported circuit listed regions that did not add up to its cost. The cost was the best of all its rounds, and the regions were those last read.
Such a read now lists no regions. The scenario then held once. No other test has that case.

It ran again on `14d37875`, and 38 held. **`founding` failed, and that is open.** A repeated `submit --id` was refused as having other inputs, though the job had both of them and was gaining.
By reading, control compares where an input is stored as well as what it is, and an upload that meets a fault goes on in another group. A later `submit` begins with the first group again.
