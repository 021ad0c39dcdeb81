# The fixes on many machines

## The questions

Admission by a node's lag, takeovers only by a node that is better off, and finality that waits for every region have run only on one machine. It has 32 cores, one disk and no links, so it leaves these open:

1. **Do ten nights on 1,000 one-core machines end final, valid and on time, with a zone lost a minute before the deadline?** A third of all seats and owners then move while 3,000 circuits close. No smaller cluster puts that load on one leader. A job of five minutes answers it.
2. **Does a night on 400, with nine storing nodes of two cores, degrade instead of collapse?** The load on those nine comes from the whole crowd.
3. **Do ten nights at once, in 150 s on 400 one-core machines, search for 70% of the time, and does no circuit starve?**
4. **What does a night of 20 minutes on 400 leave after the changes to the search, and where does its time go?** Only there do hundreds of workers meet one large circuit.

Questions 2 to 4 share one cluster. The scripts are rehearsed on nine machines and a client first.

## The method

Each figure is from one run of a release build, on a new cluster, with the library imported from `nam_325_ecc.json`. The machines are virtual, in three zones, with 4 GiB a core.
Their speeds differ by up to a factor of two, their hosts take some of their time, and their traffic goes through tunnels on their own cores.
`benchmarks/sampler.py`, `timed_night.py` and `time_spent.py` made the tables, [as before](where-the-time-goes.md#the-method). The client has eight cores.

A job uses the time that it is given, so its *limit* is that for the same work: the processor time of search, less the share of gain that was redone or undone, plus that of replicas, stewards and owners, spread over all cores.

**1,000 machines could not be had: the most was 500.** So the first question was asked of 489, and is still open for 1,000. Each machine had twice the circuits, but the leader had half the nodes.

## Three hard loads

All are of `93f53af0`.

- **A zone lost.** `generate --tenfold --seed 7101` with `--time 5m`, on 489 machines of one core. After 240 s one zone, drawn at random, was cut off and lost its power.
- **Ten at once.** `generate --night` with seeds 0 to 9, as ten jobs with `--time 150s`, on 400 machines of one core. One job was watched, fetched and verified, and the rows on circuits are its own.
- **Nine that store.** `generate --night` with `--time 2m`, on nine machines of two cores that only store, and 391 of one core that only search.

| | A zone lost | Ten at once | Nine that store |
|---|--:|--:|--:|
| Two-qubit gates | 143,702,984 | 14,648,732 | 14,648,732 |
| Left; all final and valid, none `incomplete` | 70,206,568 | 7,367,919 | 8,640,334 |
| All final after; the deadline | 294 s; 300 s | 155 s; 150 s | 212 s; 120 s |
| Late | None | 1, and 3 of all 3,000 | **All 300** |
| The limit; the time over that | 220 s; 1.3 | 98 s; 1.6 | 76 s; 2.8 |
| Saved gain that was redone or undone | 0.6% | 0.3% | 20.7% |
| `submit`; `fetch`; `verify` | 18; 175; 203 s | 9; 12; 9 s | 34; 15; 12 s |
| The largest node's memory | 2.4 GiB | 2.4 GiB | **Two were killed at 7.3 GiB** |
| **Seconds: half; 90%; the last** | | | |
| A circuit is seen open | 20; 20; 79 | 12; 13; 14 | 35; 39; 57 |
| A machine searches | 6.5; 6.5; 23 | 3.4; 4.4; 14 | 5.5; 7.5; 13 |
| A circuit's first checked gain | 20; 43; 154 | 24; 52; 110 | 35; 66; 188 |
| A machine's last save | 284; 286; 288 | 143; 143; 146 | 96; 111; 174 |
| A circuit is final | 288; 288; 294 | 145; 145; 155 | 188; 197; 212 |
| A save, in ms: typical; the slowest 1% | 25; 941 | 32; 908 | 2,901; 42,952 |
| **Share of the storing nodes' cores, until 90% are final** | | | |
| Computing: search | 60.6% | 48.8% | |
| Computing: replicas | 7.4% | 8.9% | 20.9% |
| Computing: stewards, owners and other threads | 7.4% | 9.4% | 20.3% |
| Sending: calls, TLS and control | 2.8% | 3.6% | 12.4% |
| Sending: tunnels and kernel, with the sampler | 11.9% | 16.0% | 26.2% |
| Waiting for the disk | 0.0% | 0.0% | 0.1% |
| Waiting for the host | 6.3% | 9.0% | 11.6% |
| Waiting for a tile, a call or the end | 3.6% | 4.4% | 3.1% |
| No node runs | | | 5.4% |

### A zone lost: yes, on 489

The 1,023 circuits whose owners were lost had new ones within 9 s, and all were final 5.6 s before the deadline. The last was a routed circuit of a million gates, whose owner had not changed.
The circuit of 60 million gates took 79 s to open, showed its first gain after 128 s, and was final after 224 s, in reserve for a successor. **So the loss did not hit it,** and it was searched for under half of the job.

### Ten at once: none starves, but search has 49% and not 70%

On 06930d9e search had 46%, on another generator's nights. Every circuit of the watched job gained. Its 20 largest had 0.05 to 0.15 ms of search a gate and lost 41 to 62% in each class of size, and the smallest 200 had 0.16 ms and lost 50%.

What stands in the way of 70% is not idleness, which is 4.4%. Hosts, tunnels and the kernel take 25%, so even a store that cost nothing would reach only about 70% on these machines, unless it also sent less.
The store's own 22% is the price of gain that comes fast: ten jobs of 150 s are nearly all first passes, and five replicas and an owner check each diff.

The late circuit had 1.3 million gates. Its owner was idle from 144 to 151 s, while it waited for other nodes, and then took 4 s to write the result. Which nodes it waited for was not recorded.

### Nine that store: it still collapsed

The count was about that of the [earlier collapse](where-the-time-goes.md#can-nine-machines-store-for-391), 8,786,974, but the job was 92 s late where that was 12 s. Control had no leader from about 95 to 180 s, and the kernel killed two storing nodes for their memory. Workers searched for 47% of the time.
So the fixes for overload, which had held on one machine, did not hold here.
