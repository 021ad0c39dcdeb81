# Leases: keeping workers busy without doing work twice

## The problem

A worker's results must be saved, then reach the extractor, before anyone should search that region
again. That takes milliseconds on an idle cluster and ten seconds in the flood of a first pass. Meanwhile
the worker should be searching, and when it is cut off it must keep searching.

## Options

1. **Publish, wait, ask for the next tile.** Nothing is done twice, but the worker idles for the whole
   round trip, and being cut off needs a second mechanism.
2. **Publish, and search the old tile until the next arrives.** No idling, but that last work overlaps the
   tile's next holder.
3. **Ask first, search the old tile until the next arrives, then publish and give it back.** No idling and
   no overlap, at the price of keeping some of the circuit unleased. Being cut off is only an answer that
   takes long.

I took 3, and 1 for a worker that holds a whole circuit, whose next tile must include its last results.
I did not build 2. It then failed three times, each time only under a slow store.

## Three failures

All on the generated circuit of 2 million gates (897,015 cx).

| Setting | Symptom | Cause | Change |
|---|---|---|---|
| 8 nodes on one overloaded machine, 2 min (`baseline`) | 181,000 of 621,000 diffs were duplicates; 34% of the saved gain was redone or undone | Each worker held several tiles behind unsaved harvests, so free room ran out and tiles were shared | With no room, the steward tells a worker to keep its tile. Then 25 duplicates in 354,000 (12 threads, one process). |
| 25 one-core machines, 60 s | 632,215 cx at the deadline, but 595,589 in the store a minute later; 8 of 25 workers had nothing in the result | Each harvest waited for its own save and its own report, so outboxes fell ten seconds behind | A backlog goes out as one batch, and reports have a queue of their own |
| The same, after that change | **Worse:** 783,102 cx, stale, 212,000 duplicates | Workers save through any replica. The steward's replica shares its one core with the extractor and lags the three that save, so "saved" did not mean "seen", and tiles were leased again without their diffs. The slow outbox had been hiding this. | A tile is free only when its last diff has reached the extractor: 592,475 cx |

My wrong guess was that a save's acknowledgement orders it before the next lease. It does in one process,
and on loopback it nearly always does. Saving through the steward's own replica would have restored that,
but it puts the fan-out on the busiest core, and a busy replica sends writers elsewhere anyway.

## Small crowds

A night on 90 machines reported 39% of its saved gain as redone. Part of that was a counting error (an
extractor that woke from rest weighed old losers again). The rest was arithmetic: tiles of 1 / (1.4 n) leave
room for one more only when n is 9 or more, and most circuits have two to eight workers. A newcomer also
always overlapped a worker that held the whole circuit. Tiles now leave room for one spare, and a newcomer
is turned away, and counted, until there is room. The next night, on 226 machines, showed 9%, half of it on the
largest circuit, whose new extractor counted the old losers again after the first lost power.

## Small circuits

Below 2,000 gates every worker holds the whole circuit. One that is level with the best keeps its own
line, and one that is behind gets the best. Most of their gain is then redone by design: this is a
population search, and the store's deduplication and the extractor do the selecting.

## Lease length

It grows with the crowd (10 ms a worker), so an extractor grants at most 100 leases a second at any
cluster size, and with the gates that are leased in all (2 µs each). I had missed the second: 25 workers
had leases of half a second, which asked one core to cut and encode 1.4 million gates twice a second.

## A throng

226 one-core machines on the circuit of 2 million gates cut 2.7% in 90 s, where one core cuts over 30%. They had
saved 296,000 diffs, and sent 60,000 of them twice when saves timed out, but the steward's replica was so far behind
that two selections reached the client. Credits were one for each gate of the tile, which bounds the store but not the
*backlog*. Now 48 or more workers share a window of 24,000 diffs, and a worker gets new credits only when its last
diffs have reached the extractor: 21.6%, with 212 duplicates. I tried one window size.

That turns a collapse into a queue; it does not scale. I had planned for the extractor's load to follow the circuit and
not the cluster, and it does, but the circuit alone is too much for a third of a core. The next step is to split a huge
circuit's stewardship by region, and to move it off the replica's core. Neither is built.
