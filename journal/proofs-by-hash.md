# Proofs spread by hash: built, measured, removed

## The idea

A rewrite has no position, so any machines can check and save it, once for a whole batch. A circuit's replicas then take only
its two sides and a voucher. Replay was 63% of a replica's time at 1,000 workers, so at best this gives 2.7 times.

## What was built

Commit `56ee6fc`: sixteen shard groups, a record for a vouched rewrite, and a benchmark that replays the diffs of real jobs (25
workers, 20 s) on 28 one-core nodes of one machine, with real extractors (`crates/node/examples/spread.sh`). Proofs of 64 steps or
more go to a shard. Shards have five replicas, so that they too go on with two dead. The voucher has no key, and neither workers
nor the client fetch proofs from shards, so the figures flatter the design.

Seconds until all is saved and selected, and processor seconds of all nodes, in three runs:

| Trace | Steps | Proofs with their diffs | Spread by hash |
|---|---:|---|---|
| 2 million gates, one group | 14.2M | 8.4, 8.2, 9.5 s; CPU 32 to 39 | 6.5, 6.8, 7.5 s; CPU 50 to 56 |
| The same circuit in 8 regions | 17.5M | 3.6, 4.6, 4.4 s; CPU 38 to 42 | 4.5, 3.1, 4.3 s; CPU 49 to 51 |
| A batch of 40 circuits | 28.5M | 4.4, 4.3, 4.2 s; CPU 70 to 75 | not measured: the benchmark's time ran out |

## Why it lost

- On one group it saves a fifth. The busiest node still uses 6.4 to 7.1 s of 8.0 to 9.4: what is left is diffs, selections and
  extraction, which hashing does not touch. Regions divide all of those, and halve the time with a quarter more steps.
- On top of regions the gain is inside the spread of the runs, for a quarter more processor time.
- "Once for the batch" is worth nothing here. Only 0.1M of 28.5M steps were in rewrites that two circuits share, and as few
  between regions. I had expected a tenth or more.
- It would cost a secret for vouchers, a second place whose loss takes a result's proof, and a fetch before every fold.

The traces are of 25 workers. A deeper search has longer proofs and would favour hashing more, but more regions answer that too.
