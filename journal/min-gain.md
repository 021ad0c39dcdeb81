# Ending a search that no longer pays

**Problem.** A job ran for all of `--time`, though flat circuits took 39% of a night for 11% of its late gain. A user could not say what a gate is worth, nor see what each core-hour had bought.

**Choice.** The owner decides, since it alone sees all regions and rounds of a circuit, and the same code runs locally. It compares the checked gain of the later half of the search with the processor time that stewards have counted for it.

| Option | Why not |
|---|---|
| The steward's quote | It counts open leases as time without gain, to stop herds, and begins anew with each round. |
| A fixed period | Annealing runs lengthen with the job, and show their gain at their end. Any fixed period is soon shorter than one. |
| Wall time | A circuit that waits for workers would end. |

These were judged by reading, and not built. Where the count falls with the logarithm of time, the half's mean is 1.39 times the present rate, so a search runs 39% past the bar. That errs towards gain.

One more gate is counted than has gone, so a bar of 10 a core-hour is not applied to a period of one second.

# Probes, the scaling metric and the log

- Probes have a port of their own, so the node's port still speaks only TLS.
- `wanted_cores` uses the crowd's limit of 1,300 gates a worker. It says what can be used, and `--min-gain` what pays: ended circuits leave the sum.
- Only the leader logs events. Every voter could, as it applies the log, but would repeat them at each start.
