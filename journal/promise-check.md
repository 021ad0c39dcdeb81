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
