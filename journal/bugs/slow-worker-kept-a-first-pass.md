# A very slow worker kept a large first pass, and so cost more than a dead one

**Found by** a reading of the journal's runs with slow nodes.

**How it showed.** A dead worker's first pass lapsed in 3 s, and its circuit then drew the next worker. One that got 2% of a core kept its own for as long as the others had work elsewhere.

**Cause.** The steward revoked a starved first pass only for a worker that it had turned away. But its quote counted the lease as search under way, so nothing called one over.
One that came by chance was turned away, and had another tile by the time that the first pass was free.

**Fix.** While a holder's heartbeat says that it is starved, its lease counts for nothing in the quote, so wardens and workers see an untouched circuit. The first worker
with a better share that asks gets the gates in that same answer. Until then the holder goes on, and loses nothing if it recovers. If the circuit ends unsearched, that is a `fault`.

**What lost.** Taking the gates back at once, as from a dead worker. On a cluster that is overloaded throughout, each large first pass would be begun four times.

**Cost.** None in a healthy job, where no heartbeat says so. Where all workers are starved, one asks in vain every few seconds.

**Tests.** `a_starved_workers_first_pass_calls_for_another_and_goes_to_it_as_a_dead_ones_does` and
`a_first_pass_is_not_handed_out_again_if_its_worker_recovers_or_delivers_or_all_are_starved` (job).
