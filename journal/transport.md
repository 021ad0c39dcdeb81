# The transport, and how a client finds a live replica

## The problem

Three things share each node's one port: small saves whose slowest 1% must stay under 100 ms (250 ms while a
replica dies), tiles of up to 20 MB, and up to 1,000 one-core nodes that cannot afford to talk all to all. A
machine that loses power sends no reset, so a writer that waits for TCP waits for minutes.

## Framing: our own, not gRPC

The early trial of `tonic` carried 7,900 single records a second on a core. What we needed from it was small:
opaque bytes, many calls on one connection, and fairness. What it does not offer is the thing that turned out to
matter, a graded view of the peer's health that failover can act on within a tenth of a second. So the
transport is about 900 lines on `tokio-rustls`: messages are cut into 64 KiB chunks, lanes take turns chunk by
chunk, and `TCP_NOTSENT_LOWAT` keeps bulk data in our queue, where a small message can pass it. One group's peer
messages share a lane and so keep their order. I did not build a gRPC version to compare, so this choice rests
on that earlier figure and on the health signal, not on a measurement of both.

Links connect when first used and close after a minute unused. A peer is pinged only while a call waits for it
or for five seconds after it was last told something. Silence is counted in our own 25 ms ticks and not read off
the clock, so a process that was itself paused does not wake up and declare everyone dead.

`rustls` now marks its `ring` provider as deprecated for lacking post-quantum key exchange. We kept it: the
alternative compiles a large C library into every `cargo install`, and the docs say what the key exchange is.

## Failover

Every request may be repeated, which allows hedging. A link is *quiet* after 125 to 150 ms of silence with a call
waiting, and then the next replica is asked as well; the first answer wins and becomes the writer's favourite.
It is *down* after 1.5 s, and calls then fail at once, so a dead replica costs each writer one pause and not one
for each save.

All figures: `crates/node/examples/scale/local.sh FAULT blow-up`, 50,000 diffs a second from 400 connections on
five processes, a 32-core AMD EPYC that ran nothing else, three runs each. The fault comes at 10 s.

| Fault | Figure | First version (c8e6068) | Now (7bb01a3) |
|---|---|---:|---:|
| Killed | p99 of the worst second | 20 to 58 ms | 19 to 176 ms |
| Silent | p99 of the worst second | 179 to 202 ms | 162 to 170 ms |
| Runs a tenth of the time | p99 of the run | 3,310 to 3,684 ms | 15 to 540 ms |
| Runs a tenth of the time | p99 of the worst second | 4,583 to 5,767 ms | 605 to 3,330 ms |
| None, writers unthrottled | p99 of the run | 450 to 498 ms | 212 to 281 ms |

The silent case gained from halving the tick. The 176 ms is one run of three; the other two were 19 and 25.

### The slow replica was the real problem

I expected death to be the hard case. It was not. On the shared development machine one starved replica, alive
and answering every ping, took the p99 to 2.4 s: its fifth of the writers stayed loyal to it, and their
acknowledgements sat behind its backlog of peers' entries.

1. **Hop after a slow save** (1552a45, removed). After any save over 50 ms, the writer picked another replica at
   random. It sends nothing twice, and I thought writers would gather at the quick replicas. The p99 went to
   9.2 s (one run, on the busy machine). A writer has two batches under way. When the first goes to the slow
   replica, the second waits at a quick one for its parent, so the quick one looks slow too, and the writer hops
   again, a quarter of the time straight back. A client cannot tell from latency alone who is to blame.
2. **Let the replica's state machine notice that it lags.** Not built: peers' statuses travel in the same queue
   as their entries, so a replica with a backlog has not yet heard that it is behind.
3. **Look at the queue** (kept). If the oldest peer message in a replica's inbox has waited 100 ms, it refuses
   new diffs as busy, and writers move on and stay away. Selections and reads still get in. It also evens out a
   healthy group at its ceiling, which halved the p99 there.

What is left is the saves that the slow replica took in before its backlog was 100 ms old. They can wait for the
store's 2 s timeout, which is the worst second above.

Hopping exposed a real bug. One replica saying "a parent is missing" ended a save, although the parent might be
saved and that replica merely behind. Now it takes a majority to say so.

### Hedging on time alone

The first version also asked a second replica after 3 s without an answer. Under overload (`--window 16
--batch 64`) on the busy machine, queues passed 3 s, everything was sent twice, traffic went from 195 to 390
bytes a diff and throughput halved. A node that answers pings now gets a third of the client's patience. On the
quiet machine the change makes no difference to throughput (229,000 to 246,000 before; 216,000 to 273,000
after), and the overloaded p99 is worse (5.0 to 5.4 s before; 7.3 to 9.3 s after), probably because some writers
now draw several refusals in a row. Past the ceiling we promise only to slow writers and lose nothing.
