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

A crowd of hundreds needed more than that: see [one circuit, hundreds of workers](turnstile.md).

## The opening

Circuits that repeat lost to tiles: adder_2048 ended at 20,500 cx on one thread and at 26,600 on ten. Whatever wins first
in a tile decides what can follow there, and a seam shifts the period, so each tile took a different line.

| First leases | adder_2048 | qft_2048 |
|---|---:|---:|
| Tiles for all at once (`4a79daa`), 10 threads, 12 s | 26,617 | 28,956 |
| One worker on the whole circuit for 15 µs a gate, then tiles (`8083ef5`) | 20,470 | 26,697 |

In a simulation by tries, an opening on tiles of 20,000 gates gave almost none of that. The price is that the other workers
wait, if the job has no other circuit for them. Gains are logarithmic in time, so a quarter of the time is worth under 1% on a
circuit that does not repeat, against 8 to 23% on one that does. Nothing tells the two apart in advance. So a circuit
that fits one tile opens whole if that takes at most a quarter of the time left. A larger one opens on the largest tiles,
which is worth less, and gets 2% of the time at most. A steward that takes over from another skips it.
A test for repetition later [replaced these shares](races.md).

## A lease that ends inside the first pass

A fresh tile gets 5 µs a gate, which I had measured on a quiet fast core, on arithmetic. Fourier circuits need 13, and
remove their cx last. In a short batch on a busy machine their workers left with nothing, the circuits looked stalled, and
eleven of them ended at a cut of 0 to 6% where 33% was to be had. A worker now stays until the pass is through, for up to four
times its lease.
